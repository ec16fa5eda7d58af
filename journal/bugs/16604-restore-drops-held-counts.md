# 16604. A restore throws away the counts that replicas hold

Status: partly fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

With the second shard cut off, `restore --shard 0` left it 37,000 of 741,000 packets. The rescue from three lost folders kept 195,000 of 977,000.

## Cause

A restore makes each replica start again within its process, and the new run began empty. Counts waited in three places: held back by key, in updates that were not yet saved, and in front of a router's lapsed grant.

## Fix

The run that ends passes the first two to the next. See [the design](../counts-through-a-restore.md). The tester's script now finds all 808,000 packets.

Two losses are left, both only in a shard that is restored or while no grant could be renewed. The updates that were under way are dropped with their history, since the backup may have them.
Samples that waited for a grant are left out, and the log gives their packets. We tried counting them where no move seemed possible, which [counted some twice](21006-restore-counts-a-moved-router-twice.md).
With all three folders lost for 10 s, 250 of 1,100 packets came through. The log named 750. It did not name the other 100, which we take for the updates under way.

## Test

tests/cluster/test_held_counts.py. For what is left, `tests/open/cases/changes/restore_drops_ungranted.py` is expected to fail.
