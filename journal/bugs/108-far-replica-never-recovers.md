# 108. A far replica never installs a snapshot

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

At a round trip of 280 ms, 103 snapshots were made for a replica, and it installed none.

## Cause

An image counted as recent for 200 ms, which ended before the second request came.

## Fix

Its age counts from when the node began to ask, and the pull is paced. See [far-and-narrow](../far-and-narrow.md).

## Test

- `CatchingUp.OneSnapshotIsEnoughAtAnyDistanceWhenTrafficHasStopped` in `tests/sim/catch_up_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It was not judged at first, because it could not save enough updates in time. A second run passed, with one snapshot and equal totals 1.3 s after the heal.

## Cost

A node that catches up may hold six times the size of a snapshot.
