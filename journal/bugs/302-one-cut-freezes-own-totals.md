# 302. A replica cut off from one core host gets no rollups

Status: fixed

## Found by

The outside check of sums, run by a model.

## How it showed

Its own totals stayed at 0 of 400 for the 16 s that were watched.

## Cause

It learnt of rollups only through one switch or from their sender, and asked for none when it heard none.

## Fix

A replica that hears no rollup, and no aggregator that sends on schedule, asks another for a whole one.

## Test

`OwnTotalsConvergeWithNoPathToTheSenderOrItsSwitch` in `tests/sim/cut_off_sums_test.cpp`.

## Cost

Such a replica lives on whole rollups while the cut lasts.
