# 1031. Routers that sent their samples once a second hid a steady flood

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

1.45 times the limit through 40 such routers raised no alert.

## Cause

A batch was spread over its whole pause, and only the newest 645 ms reach a meter.

## Fix

A tick with a batch says how far back the batch reaches. The meter counts such a record only in spans that hold all of that time, which makes the proof true whatever the dates are. So a long batch can be pressed into its last 500 ms, where all of it is seen.

## Test

`Batches.OfASecondFlagAFloodNearTheLimitAndNothingUnderIt` and `Signals.SayHowFarBackABatchOfSamplesReachesAndHoldAllOfALongOne`. The script that first showed it passes.

## Cost

Two bytes in each tick's label. A flood near the limit takes several periods to prove, so with the default hold its alert ends and starts again: five times in the script's 24 s.

## Tried

Pressing the batch together alone would have flagged 0.5 of the limit.
