# 307. A replica stays on a deaf leaf, and never tries the first tier

Status: fixed

## Found by

The outside check of sums, run by a model.

## How it showed

In a hub-and-spoke network, a replica whose leaf went deaf saved nothing for as long as that lasted.

## Cause

It avoided only the standby that had just failed, and so alternated between two leaves of its own tier that it could not reach.

## Fix

It remembers every leaf that it has left since all was well, and tries each of the others before one of those.

## Test

`AReplicaLeavesADeafLeafThoughTheOthersOfItsTierAreOutOfReach` in `tests/sim/progress_test.cpp`.

## Cost

None.
