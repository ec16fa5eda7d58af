# 1453. With sums, a replica catches up only to when it was made

Status: fixed

## Found by

A reading of the code, by a model.

## How it showed

A program made a `Replica` and started it later, while the aggregators were behind. It called itself caught up, and its totals lacked an update that was saved before `start`. That breaks P5.

## Cause

The proof had to be later than the constructor's call.

## Fix

It must be later than the replica's first turn.

## Test

`Sums.AProofFromBeforeItsStartDoesNotCatchAReplicaUp` in `tests/unit/library/sums_test.cpp`.

## Cost

None.
