# 305. A replica with no path to the rollups' sender is never ready

Status: fixed

## Found by

The outside check of sums, run by a model.

## How it showed

It adopted 53 rollups in 20 s, and refused every read.

## Cause

A rollup could be proved only with a reading of its sender's clock.

## Fix

The replica's own updates in a rollup now date it too.

## Test

`RollupsAreProvedWithoutAPathToTheirSender` in `tests/sim/cut_off_sums_test.cpp`.

## Cost

A replica keeps up to 256 dated marks.
