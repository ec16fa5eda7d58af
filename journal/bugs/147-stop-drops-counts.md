# 147. A stop can drop counts, and the destructor says nothing

Status: fixed

## Found by

A reading of the project's records.

## How it showed

By the code, a stop gave up after a fixed time though its drain advanced, and the destructor discarded the result.

## Cause

The limit applied to the whole stop.

## Fix

A stop gives up only when a wait of its limit has not made the backlog smaller. The destructor reports unsaved counts on standard error. An outage that outlasts the limit still loses counts that were never acknowledged, and the stop then fails.

## Test

`ADestructorThatLosesCountsSaysSo` and `Stop.OutlastsItsLimitWhileTheBacklogShrinks` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

A stop can take longer than its limit.
