# 4024. A far replica on a narrow link never catches up

Status: partly fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A replica 500 ms away on a narrow link may never catch up, and a link that queues for seconds fills with repeated reads.

## Cause

The first half is the race of [bug 151](151-witness-snapshot-under-load.md).

Reads no longer fill a long queue, since only a fifth of them may be repeated. Of 60 draws of the trial `distance` with a queue of 2 s, 59 passed. In the other, a restarted replica that takes updates had its leaf and its neighbours beyond the narrow link.
It asked a neighbour for the same 256 updates after every timeout, outside the window that limits other repairs. The leaf also copies back each repair that the replica hands it.

## Fix

Bug 151's fix ends the first half. With 2 million keys and 500 ms, a replica catches up with one snapshot, in 10 to 11 s with updates and 16 to 31 s with sums.

Once 256 updates are unanswered, a replica asks its neighbours for only four at a time, and less often. In a like setting that left 2,800 duplicates, where the failing draw had 6,200.
The queue still fills for some seconds, and the replica takes over the 6.7 s that the trial allows. That stays open. Doubling the wait in place of shrinking the request was no better.

On a declared map, a witness with an empty disk takes one snapshot and [catches up within 2.5 s](../saving-between-regions.md) under the whole load, in the simulator. The case above that is open has no regions, and is unchanged.

## Test

`OneSnapshotOfTwoMillionKeysIsEnoughForAFarReplica` and `ANeighbourIsNotAskedForMuchAgainWhileItsAnswerMayBeOnItsWay` in `tests/sim/catch_up_test.cpp`. `KnownIssues.RepairsDoNotFillAQueueOfSecondsBeforeALeaf` is expected to fail.

## Cost

After a large request to a dead neighbour, the next is small.
