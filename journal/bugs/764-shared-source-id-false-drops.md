# 764. Two samplers with one source id showed drops that never happened

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

Three million drops in 6 s, and `blind`.

## Cause

Each lower count passed for a restart, so the other sampler's count was new each time.

## Fix

The highest count is kept, unless the router restarts or no sample has had it for 30 s. A rise counts only if the sample's number follows the last.

## Test

`SflowExport.TwoSamplersWithOneIdShowNoDrops`. The script that first showed it passes.

## Cost

None was measured or is expected.

## Tried

Keeping the highest count alone still reported the first sample of the second sampler as 5,000 drops.
