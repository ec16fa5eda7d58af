# 1094. Other routers' pauses hid a prompt router's short floods

Status: fixed

## Found by

The outside check of the fixes to inputs, run by a model.

## How it showed

Of 8 floods of five times the limit for 60 ms, 1 and 4 were flagged.

## Cause

The first fix of [1031](1031-slow-exporters-hide-flood.md) dated every record of a tick back if the tick held any batch.

## Fix

Only the keys whose records reach back are dated so.

## Test

`Batches.OfOtherKeysDoNotDelayAPromptFlood`. The script that first showed it passes.

## Cost

Until 0.7.0, an exporter's first datagram was taken to reach back a minute, which [raised the sure rate](1601-first-batch-raises-sure-rate.md).
