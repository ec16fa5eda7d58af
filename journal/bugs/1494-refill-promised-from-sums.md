# 1494. `status` promised a refill from replicas that take sums

Status: fixed

## Found by

The outside check of the refill, run by a model.

## How it showed

All three folders were lost, and the aggregators had restarted. `status` said that `accept-loss` would refill the folders from the replicas, and the totals were then zero, in 3 runs of 3. No release had this.

## Cause

Any node that answered was named, though one that takes sums serves no snapshot.

## Fix

Only aggregators and replicas that take updates are named. The guide now goes by whether any is.

## Test

`ThreeFoldersLost.ArePromisedNoRefillFromReplicasThatTakeSums`.

## Cost

None.

## Tried

Nothing else.
