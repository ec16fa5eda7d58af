# 9401. A fresh answer lacks updates that a far switch has stamped

Status: open

## Found by

The first test of maps in the benchmark, written by a model.

## How it showed

Two witnesses stand in one region, and a second region with its own switch is 30 ms away. In two runs, 63 and 84 fresh answers in the first region lacked updates that had been stamped over 20 ms before. None lacked a saved update.

## Cause

P4 also promises stamped updates on a healthy network, which took for granted that every switch is near the witnesses. Here light cannot bring them in time, and the two near witnesses prove the answer without them.

## Fix

None yet. Either such a reader must call its answers stale, or that clause must count from when the update could have come. With one witness in each region, no answer is fresh, so it does not show. The judge was left as strict as the promise.

## Test

`tests/open/cases/maps/far_stamps_missing_from_fresh.py`. The test that found it now has three regions, since it is about delays and cuts.
