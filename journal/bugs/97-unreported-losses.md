# 97. Lost frames, variables and reports go unreported

Status: fixed

## Found by

A check of release 0.4.0, run by a model. It was found by reading the code.

## How it showed

By the code, a signal's lost first frame was not counted as loss, variables past 64 were never signalled, and reports past 8,192 were dropped.

## Cause

None of the three had a counter or a cause.

## Fix

A lost first frame counts as loss. The other two have the causes `many_variables` and `reports_dropped`.

## Test

- `Outlook.ALostFirstFrameIsLossThoughTheSecondComes` in `tests/unit/detect/hostile_test.cpp`
- `Signals.MoreBusyVariablesThanFramesAreReportedAndStillSaved` in `tests/unit/fast/signaller_test.cpp`

The case has no script, and no test names `reports_dropped`.

## Cost

None was recorded.
