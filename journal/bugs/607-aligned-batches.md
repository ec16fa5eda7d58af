# 607. Exporters that send their batches together raise a false alert

Status: fixed

## Found by

The outside check of inputs, run by a model, on release 0.4.0.

## How it showed

Twenty routers each sent one datagram a second, at the same moment. At 0.3 of the limit in all, an alert showed 15 times it.

## Cause

The batches were dated by their arrival, and counted as independent proof.

## Fix

What follows an exporter's pause is spread over that pause. This came with the fix for bug 74. See [dating-inputs](../dating-inputs.md).

## Test

- `ExporterClock.ABatchThatIsStampedAsItLeavesProvesNoMoreThanItsPause` in `tests/unit/ingest/exporter_clock_test.cpp`
- `test_samples_that_an_exporter_sends_in_batches_are_no_flood` in `tests/cluster/test_evidence.py`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed. Only it has twenty exporters in step.

## Cost

None was recorded.
