# 6005. A replica that lists topics of a dead shard flags no flood in a healthy one after a restart

Status: open

## Found by

The outside check of shards, run by a model.

## How it showed

Kind: promise. It needs one fault and a restart. By docs/shards.md a shard that is down delays no flag, and by docs/cli.md a replica with `--subscribe` flags floods in every topic.

Run a replica with `--subscribe 1` in a cluster of two shards. Kill the witnesses of shard 1, restart the replica, and send five floods in shard 0.
Expected: five flags. Got: none, with the cause `not_ready`. It showed in 2 of 2 runs. With both topics listed it flagged all five, and gave the same cause.

## Cause

`ShardedReplica::end_turn` opens the fast lane of a replica that keeps totals only when some shard has caught up. A shard in which it has no topic has no subscriber, and so never does, though the replica has registered there. This was read in the code.

## Test

`tests/open/cases/core/listed_topic_in_dead_shard.py`
