# 4208. `reshard` turns old folders, which a start would refuse, into fresh totals

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/reshard_takes_old_folders.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Save 1000 while witness 2 is down. Stop the cluster, and let the other two folders be older copies. Reshard and start.

The total should be 1010, or be refused, as it is with no reshard. It is a fresh 10, although every replica's folder had a later mark. It showed in 3 of 3 runs.

## Cause

`Workshop` in src/cli/copy_totals.cpp opens the folders with one replica that has no mark. `MarkFile` in src/runtime/disk/mark_file.cpp then drops the real marks, since the name has changed. The new history does not record how far its parent went.

## Fix

The new cluster file has a `lineage`: how far each publisher's updates went in the folders that the command read. A starting replica compares its old marks with it, and if they go further it shows a mark that proves a loss. The command itself refuses if it can read such marks on its own host. [The design](../giving-data-up.md) has the options.

## Test

`test_the_replicas_expose_a_reshard_of_old_folders` in tests/cluster/test_hosted_rebuilds.py.

## Cost

The cluster file grows by about 21 bytes for each replica and shard, for each of the last four rebuilds. Release 0.9.0 cannot read such a file.
