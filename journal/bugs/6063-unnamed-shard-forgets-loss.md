# 6063. After a reshard of old folders, accepting one shard's loss lets the others forget theirs

Status: fixed

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "loss". The promise: old folders give the saved totals or a refusal, and only a shard that is named gives anything up (docs/cli.md, docs/shards.md).

Reshard old folders into two shards, with the replicas' folders elsewhere. Both shards wait, as they should. Run `accept-loss --shard 0`. Then restart all nodes.

Shard 1 should still wait. It is ready, and gives a fresh 1 where 101 packets were saved. It showed in 3 of 3 runs. In the control no loss is accepted. That passes.

Release 0.9.0 never noticed the old folders. This is a gap in the fix of bug 4208.

## Cause

`ReplicaDriver::resume` works the objection out from the old cluster's marks at each start, and does not store it. The marks of shard 0's new history overwrite those in the same file, with an empty mark for shard 1.

## Fix

The objection becomes the mark of each shard that has none, so the write that replaces the old cluster's marks carries it on. Until that write the file is untouched, so undoing the reshard still finds the old marks.

## Test

`test_the_replicas_expose_a_reshard_of_old_folders` in tests/cluster/test_hosted_rebuilds.py.

## Cost

None.
