# 4019. A starting replica saves traffic under another prefix

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Traffic is saved under another prefix. The manual of 0.9.0 excused this by the assumption that begins "A starting replica knows the added prefixes".

## Fix

A starting node borrows the prefixes that it lacks from a running one. Where none has them, [each shard's versions](../prefix-versions.md) tell it that its copy is old, and it holds its counts by address. Past 131,072 addresses it drops and reports what a new prefix may have a part in.

## Test

`PrefixMaps.AShardsCountsAreLetGoOnlyOnceAllAddedPrefixesAreKnown`, `EarlyTraffic.GivesUpWhatFoundNoRoomOnlyWhereANewPrefixMayHaveAPart`, and `tests/cluster/test_old_prefix_copies.py`, which judges the totals.

## Cost

Adding a prefix needs the witnesses of the shards around it too.
