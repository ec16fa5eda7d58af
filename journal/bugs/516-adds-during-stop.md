# 516. What is added during a stop is dropped

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

Of 1,000 packets under 200 were saved, and `stop` returned true.

## Cause

`stop` collected from the adders only once, before it waited.

## Fix

It collects throughout and once more at the end, and returns true only if all was saved.

## Test

`AStoppingReplicaIsSilentAndSavesWhatIsAddedMeanwhile` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

None.
