# 304. A cut-off aggregator has live publishers named as silent

Status: fixed

## Found by

The outside check of sums, run by a model.

## How it showed

About one local answer in eight named every publisher as silent.

## Cause

The lists came from whichever aggregator had replied last.

## Fix

They come from a current reply, united with those of the rollup that the totals came from.

## Test

`AnAggregatorThatLagsDoesNotSayWhoIsSilent` in `tests/sim/cut_off_sums_test.cpp`.

## Cost

A publisher that returns stays named until the next rollup.
