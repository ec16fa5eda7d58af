# 16108. A flood that enters 25 ms from the switches is not policed

Status: fixed

## Found by

A model that checked every promise of 0.13.0 under faults.

## How it showed

Three times the limit passed whole at an ingress 25 ms away, in a cluster with no regions.

## Cause

A gauge read the bins that were 13 ms old, before that ingress's counts had come.

## Fix

Each gauge notes how late its own key's counts are, and also reads the bins that are so old. The higher reading stands. A flood that enters only nearby is as prompt as before. The tester's script then passed 1.02 times the limit.

The cost is that a flood whose counts were late is dropped for that much longer after its end. Counts that are over 300 ms late still reach no reading.

## Test

`Policing.HoldsAFloodAtAFarIngress`, which failed before the fix.
