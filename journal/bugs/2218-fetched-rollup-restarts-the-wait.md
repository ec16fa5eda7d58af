# 2218. An old rollup that is fetched restarts a replica's wait

Status: fixed

## Found by

The simulator, in seed 1877, when other fixes changed its draws.

## How it showed

A second after the faults, a replica that takes sums still lacked saved updates.

## Cause

The live sender's rollups did not fit its totals. It waited 550 ms, fetched an old rollup of another aggregator, and then waited as long again before it asked for a whole one.

## Fix

Only a rollup that a switch brought, or a whole one, restarts the wait.

## Test

`RollupIntake.NorDoesOneThatNoSwitchBrought`.

## Cost

None.
