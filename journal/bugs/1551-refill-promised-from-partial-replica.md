# 1551. `status` promised a refill from a replica that takes only some topics

Status: fixed

## Found by

The last outside check, run by a model.

## How it showed

All three folders were lost, and the only replica that took updates took one topic. `status` promised a refill from it, and after `accept-loss` most totals were short, in 2 runs of 2. No release had this.

## Cause

The fix of [1494](1494-refill-promised-from-sums.md) left out the replicas that serve no peers.

## Fix

Those are not named either. No outside check has tried this fix.

## Test

`ThreeFoldersLost.ArePromisedNoRefillFromAReplicaThatServesNoPeers`.

## Cost

None.

## Tried

Nothing else.
