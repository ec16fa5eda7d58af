# 301. A cut-off aggregator keeps replicas from starting

Status: fixed

## Found by

The outside check of sums, run by a model.

## How it showed

A restarted replica installed about 40 stale whole rollups in 30 s, and was never ready.

## Cause

It asked any aggregator that replied, however far that one lagged.

## Fix

It asks only those that are in step with the best that answers.

## Test

`AnAggregatorThatLagsKeepsNoReplicaFromStarting` in `tests/sim/cut_off_sums_test.cpp`.

## Cost

None is known. It was not measured.
