# 6003. When one shard dies, publishes to a healthy shard are refused for over a second

Status: fixed

## Found by

The outside check of shards, run by a model.

## How it showed

Kind: promise. It needs one fault. By docs/shards.md, a shard that is down delays no call whose keys lie elsewhere.

700 clients each publish once a second to shard 1. Kill its witnesses, and publish to shard 0.
Expected: 200. Got: 503, "512 publishes are already waiting", from 0.8 to 2.0 s after the fault. It showed in 2 of 2 runs, and not when the witnesses lived.

## Cause

`CountsApi::save` has one count of waiting calls for all shards. A replica that takes updates accepts calls for a dead shard for 1 s, and each then waits 2 s. This was read in the code.

## Test

`tests/open/cases/core/dead_shard_blocks_other_publishes.py`

## Fix

Beyond the 512 places that all publishes share, each shard has its own part of 128 more. Dividing the 512 would have lowered the limit for a busy shard.

## Test

`tests/cluster/test_waiting_publishes_slow.py`.

## Cost

While one shard's calls hold the shared places, another has only its own, which are 64 with two shards and 8 with sixteen.
