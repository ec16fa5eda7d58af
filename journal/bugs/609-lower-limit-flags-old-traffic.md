# 609. Lowering a limit flagged traffic that had ended

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Under sFlow, an alert came 10 s after the traffic that proved it.

## Cause

Evidence of up to 82 s was kept unless the window changed.

## Fix

A subject's evidence is dropped when its limit changes.

## Test

`Samples.OfTrafficThatHasEndedProveNothingOfALowerLimit`. The script that first showed it passes.

## Cost

A sampled flood must be proved anew after its limit changes.
