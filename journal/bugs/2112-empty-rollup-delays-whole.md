# 2112. Rollups that add nothing keep a replica from asking for a whole one

Status: fixed

## Found by

The simulator, in seed 91015450 of d6213e9.

## How it showed

A second after a partition had healed, three replicas still lacked saved updates (P3).

## Cause

A replica waits 550 ms for the next rollup of the sender that it follows, before it concludes that it is behind. Adopting a rollup that led to the vector which it already had began that wait anew.

## Fix

Only a rollup that moves the vector, or a whole one, begins the wait or changes the sender that is followed.

## Test

`RollupIntake.ARollupThatAddsNothingDoesNotPutOffAWholeOne`, which failed without the fix. The seed passed with it.

## Cost

None.
