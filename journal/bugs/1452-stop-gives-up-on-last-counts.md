# 1452. `stop` gives up on a drain that advances

Status: fixed

## Found by

A review of the fix for [147](147-stop-drops-counts.md), by a model.

## How it showed

With many counts added just before it, `stop` returned false after one wait of its limit, although most of them had been saved meanwhile.

## Cause

It measured the backlog before the last tick was published, when those counts were not yet in it. The backlog could then only seem to grow.

## Fix

The first wait is judged against the largest backlog during it.

## Test

`Stop.OutlastsItsLimitWhileTheBacklogShrinks` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

A stop in a new outage may wait for its limit twice, if the first wait sent some of the counts.
