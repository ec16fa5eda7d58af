# 906. A moving carpet swamps the actors

Status: fixed

## Found by

The outside check of stress, run by a model.

## How it showed

With short floods on 10,000 new prefixes a second, an actor grew by 23 MiB a second, listed ended attacks as active, and did not ban a later
flood.

## Cause

A case closed only when it was studied, each turn walked all cases three times, and a second look waited behind every overdue one. The
history was written on the thread that renews bans.

## Fix

`Agenda` keeps new, proved, undecided and calm attacks in lines that take turns. A case whose alert has ended and that gets no look within a
second is closed, unless it holds a ban, and `status` names the backlog. No active alert is dropped. Walks of all cases are rarer the more
there are, a full docket drops floods that are over, and the history has a thread of its own.

## Test

`test_carpet_slow.py`, and `Agenda.*` in `attacks_test.cpp`. In the original case the actor levelled off at 392 MiB, against 1,151 and
growing. The original script for the later flood demands a ban within 5 s, and gets it after 7 s with or without the carpet. That script is wrong:
its exporter's uptime counts datagrams, and so runs at 0.15 of the true pace. With a true uptime, the ban comes within 4 s after the carpet, and 3 s without.
Those times are from before exporters had a stated hold. The script now passes with `exporter_hold_ms = 0`, and with a true uptime and the default hold [its ban takes 10 s](../true-records.md#the-simulated-world).

## Cost

Under such a backlog, some short attacks are listed without victims. An actor has one more thread.
