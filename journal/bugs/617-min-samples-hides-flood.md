# 617. `min_samples` hides every flood from an exporter that batches

Status: fixed

## Found by

The outside check of inputs, run by a model, on release 0.4.0.

## How it showed

With `min_samples = 10` and a batch every 100 ms, 100 times the limit for 30 s was never flagged.

## Cause

The count of entries halved every 50 ms, so entries 100 ms apart never passed 2.

## Fix

The meter was rewritten, and a batch is now spread over the pause before it. Neither change was aimed at this bug. See [cell-meter](../cell-meter.md) and [dating-inputs](../dating-inputs.md).

## Test

No test of the project combines `min_samples` with batches.

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed, with one alert.

## Cost

None was recorded.
