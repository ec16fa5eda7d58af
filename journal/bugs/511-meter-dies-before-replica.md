# 511. The manual's meter example crashes on return

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

The program crashed in 15 of 18 runs while the replica's destructor saved.

## Cause

The replica kept a bare pointer to a meter that had been destroyed.

## Fix

A meter leaves its node when it is destroyed, and its queued reports are dropped.

## Test

`AMeterThatIsDestroyedLeavesItsReplica` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

None.
