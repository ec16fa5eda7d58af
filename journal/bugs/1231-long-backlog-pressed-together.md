# 1231. A long dated backlog raised an alert at a replica that takes sFlow

Status: fixed

## Found by

The outside check of the newest fixes, run by a model. The fix of [510](510-retry-flagged-as-flood.md) exposed it.

## How it showed

One publish with five minutes of traffic at 0.7 of the limit was flagged at twice the limit.

## Cause

A long batch of samples is pressed into 500 ms, and the meter undoes that by a length that ends at 65 s. Publishes were pressed too.

## Fix

Only the counts of adders are pressed.

## Test

`Signals.PressNoPublishedBacklogTogetherBesideSamples`, which fails without the fix. The finder's script passes.

## Cost

None was measured.
