# 1372. A flood that pulses once a second passes for an exporter's batches

Status: open

## Found by

The outside check of the later fixes, run by a model.

## How it showed

Five times the limit passed for 100 ms of each second, through an otherwise quiet router that sent each sample at once. Two pulses of 15 were flagged, where 0.5.1 flagged all. Detection did say `long_ticks`, with a sure rate of 84 times the limit.

## Cause

It came with the fix of [1215](1215-paced-batches-pass-for-lulls.md). `Batches::begin_spell` takes any spell that recurs each second for a batch, and spreads it over the second.

## Fix

None has been tried.

## Test

`tests/open/cases/pulses_taken_for_batches.py` is expected to fail.
