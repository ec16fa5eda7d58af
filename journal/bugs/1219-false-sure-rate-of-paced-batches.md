# 1219. The sure rate is false if a batch takes some milliseconds to send

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

The node gave 1.64 Mpps, and missed 1 or 2 of 40 floods of 2.5 Mpps, in 3 of 4 runs.

## Cause

This was read in the code, and not traced. As in [1215](1215-paced-batches-pass-for-lulls.md), the batch passes for a stream, so no long tick is reported.

## Fix

None has been tried yet.

## Test

`open.1219` in `tests/open`, which is expected to fail. It rests on chance, and did not show the bug in its first run.
