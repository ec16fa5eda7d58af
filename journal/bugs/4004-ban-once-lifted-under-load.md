# 4004. A ban was once lifted under load

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

`test_unread_keys` lifted a ban once under load. It was never traced.

## What is known

Stopping the one thread that reads the input, for longer than the test's linger of 1.5 s, gives the same log. That is bug 4011. The failed run kept too little to show that it was the cause. See the [experiments](../actors-that-disagree.md#a-ban-that-was-lifted-under-load).

Twenty more runs of that test, at a load of 60 to 280 on 32 cores, all passed. The flood's longest pause in them was 0.12 s. The test is unchanged, and the script of bug 4011 shows the likely cause.

Its four cases later passed twice more, at loads of 80 to 110. A longer linger would hide the short gaps that the test is there to catch, so it can still fail on a host that starves a thread for 1.5 s.

## Since bans are leases

A linger no longer runs while the flood's ingress is silent or its samples are late, nor while the actor is behind. See [bans as leases](../bans-as-leases.md), and the tests of bug 4011. The one failure was never traced, so this fixes only its likely cause. An ingress whose thread of inputs stands still says so in its signals, and counts as silent.
