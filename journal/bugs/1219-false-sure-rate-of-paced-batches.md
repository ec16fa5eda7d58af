# 1219. The sure rate is false if a batch takes some milliseconds to send

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

The node gave 1.64 Mpps, and missed 1 or 2 of 40 floods of 2.5 Mpps, in 3 of 4 runs.

## Cause

As in [1215](1215-paced-batches-pass-for-lulls.md), the batch passes for a stream, so no long tick is reported.

## Fix

That of 1215. Each batch is now spread over its pause, so `long_ticks` raises the sure rate.

## Test

`SlowBatches.*`. The script that first showed it passed with a datagram every 0.1 ms and every 1 ms, once each, and showed the bug in its 1 run without the fix.

## Cost

The true sure rate is higher: 9.4 Mpps in that script, whose floods of 2.5 Mpps are now all missed. An exporter's first two or three batches are dated as before.
