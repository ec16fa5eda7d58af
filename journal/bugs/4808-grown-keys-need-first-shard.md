# 4808. Grown keys of a healthy shard cannot be read or published while the first shard is down

Status: same as 4117

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/grown_keys_need_first_shard.py`.
Its kind is "promise", and it needs several faults.

## How it showed

With two shards, grow a variable from 100 to 200 keys, and publish to key 150. Kill two witnesses of shard 0, and restart the replica.

Expected key 150 to work like key 99 of the same shard. Reads and publishes get 503, "two witnesses must answer to say which variables there are".

## Cause

Read in the code. `variable_with` (src/detector/node/variables_api.cpp) needs `Node::refresh_variables`, whose list is only in shard 0. The replica does not store it.

## Fix

Every replica and aggregator [follows the list of variables](../followed-variables.md), stores it in its folder, and goes by that while the first shard is down.

## Test

`Growth.NodesThatStartWithoutTheFirstShardGoByTheirStoredLists` in `tests/unit/library/growth_test.cpp`.

## Cost

See [the design](../followed-variables.md#cost).
