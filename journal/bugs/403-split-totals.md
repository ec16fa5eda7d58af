# 403. With two witnesses down, takers of updates and of sums hold different totals

Status: fixed

## Found by

The outside check of histories, run by a model. Bug 141 is the same with all three down.

## How it showed

After publishes that ended as unknown, replicas that take updates had 2 packets and one that takes sums had 1, until a witness returned. Nothing saved was missing.

## Cause

A replica that takes updates applies one when it is stamped, as P4 demands, and P2 forbids taking it back. Sums hold only what is saved.

## Fix

When no aggregator's sums have moved for 200 ms, a replica that takes sums fetches the updates beyond its last rollup from the aggregators, and holds them as a *tail* beside its rolled totals.
It keeps, offers and serves them until a rollup has them, so P1 holds if all other holders die. Once a tail has been shown, no aggregator's answer is given until the tail is known to be saved, which keeps P2.
The tail has a fixed room, of twice what all publishers may have sent and unsaved.

No message is new. An aggregator's vector now gives how far its sums have each stream, in the field where a witness gives its disk's. An aggregator of 0.5.0 leaves that empty, and the next rollup then tells.

Where no aggregator answers, it asks other nodes: see [bug 1233](1233-no-tail-without-aggregator.md).

## Test

[One history](../one-history.md) has since replaced the tail: both kinds of replica add only what is saved. `tests/sim/split_totals_test.cpp` checks that,
as does `test_totals_hold_only_what_is_saved_while_two_witnesses_are_down` in `tests/cluster/test_sums.py`.

The script that first showed the bug, on 0.5.0, runs as `cluster.split_totals`, and must pass.

## Cost

Nothing is sent while saving works. In an outage each replica fetches every unsaved update once, and one vector every 60 ms. An aggregator serves 250,000 updates a second, so hundreds of
replicas under heavy load can need more than P3's second; that was not measured. After an outage, a replica that has shown its tail answers stale until its next vector says that the tail is saved.

## Tried

Folding unsaved updates into the sums was not tried. If their publisher and the aggregators then died, no node could ever match those sums, against P1.
