# 4117. With the first shard down, grown keys of another shard cannot be used

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/grown_keys_need_first_shard.py`.
Its kind is "promise", and it needs one shard down.

## How it showed

Grow a variable of two shards, and use a new key at replica 0. Kill the first shard's witnesses 3 s later. Read and publish that key at replica 1.

(9, 1) and 200. Each call waits 3 s and gives 503, though the replica holds the total. It showed in 2 of 2 runs.

## Cause

`variable_with` reads the cell `variables` at the first use, and that cell is in the first shard.

## Fix

Every replica and aggregator [follows the list of variables](../followed-variables.md), stores it in its folder, and goes by that while the first shard is down.

## Test

`Growth.NodesThatStartWithoutTheFirstShardGoByTheirStoredLists` in `tests/unit/library/growth_test.cpp`.

## Cost

See [the design](../followed-variables.md#cost).
