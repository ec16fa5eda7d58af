# 501. A publish that was applied ends as refused

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

A publish made in `on_published`, for a later shard, was counted everywhere. Its future hung and then said `kRefused`.

## Cause

The waiting calls of all shards were assigned to a tick at once, though the shards cut their ticks one after another.

## Fix

Since 0.5.0 each update names the calls that it carries, and a call waits for just those updates.

## Test

`APublishFromOnPublishedIntoALaterShardGetsItsTrueOutcome` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

None.
