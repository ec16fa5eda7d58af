# 1104. A dead shard's refusals hide floods that are published in a sound one

Status: fixed

## Found by

An outside check of the library, run by a model.

## How it showed

One client's publishes to a dead shard were refused. Another's to a sound shard, at 50 times the limit, were saved and flagged nowhere, in 8 of 8 floods.

## Cause

Refusals were remembered for each variable, so the next accepted call passed for their retry, and was [dated](510-retry-flagged-as-flood.md) from the first of them.

## Fix

They are remembered for the shard that refused. Only a call with keys in that shard can be a retry.

## Test

`Refusals.ThoseOfOneShardHideNoFloodInAnother` in `tests/unit/library/lifetimes_test.cpp`. The finder's script flagged 8 of 8.

## Cost

8 KiB for each variable in each shard that has refused a call.
