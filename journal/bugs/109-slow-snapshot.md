# 109. A restarted replica with many prefixes takes snapshot after snapshot

Status: partly fixed

## Found by

An outside review.

## How it showed

With 2 million prefixes and a narrow link, a replica took seven snapshots in 60 s and was never ready.

## Cause

What was published during a transfer outgrew the room for it, so each snapshot left a hole that needed another.

## Fix

A node now [holds and repairs what follows the image](../far-and-narrow.md). With 20 million prefixes and a round trip of 100 ms, the replica caught up after 3.2 to 3.4 s with one snapshot, in three runs
of 3d0b0ea on a quiet machine, while traffic went on. On a busy machine it takes 37 to 55 s, which was not traced.

The server now keeps what follows its image too, which ended the race of [bug 151](151-witness-snapshot-under-load.md). In the simulator, with 2 million keys, 500 ms and a link of 1.5 times the stream,
three seeds went from two to four snapshots and 18 to 34 s to one snapshot and 10 to 11 s.

On a declared map, a witness with an empty disk takes one snapshot and [catches up within 2.5 s](../saving-between-regions.md) under the whole load, in the simulator. The case above that is open has no regions, and is unchanged.

## Test

`FarAndNarrow` and `OneSnapshotOfTwoMillionKeysIsEnoughForAFarReplica` in `tests/sim/catch_up_test.cpp`. The finder's script, `tests/open/cases/snapshot_loop.py`, is expected to fail unless it has 10 idle cores.

## Cost

See bug 151.
