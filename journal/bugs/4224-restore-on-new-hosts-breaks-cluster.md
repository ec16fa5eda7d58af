# 4224. A restore onto new hosts exits with 0, and then no node can run

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/restore_on_new_hosts_breaks_cluster.py`.
Its kind is "hang", and it needs several faults.

## How it showed

Keep a copy of the cluster's folder. Later change a limit by `apply`, and take a backup. Lose all hosts. Write the new hosts' addresses into the copy, start the nodes from it, and restore.

The cluster should run from the backup. Nothing is saved, and `apply` exits with 1. After a restart all 8 nodes exit, since they try to bind the dead hosts' addresses. It showed in 3 of 3 runs.

## Cause

The backup has the cell `applied`, with the old addresses. `RevisionFollower::follow` in src/detector/node/apply/follower.cpp spreads it, every node stores it, and `Settings::at` prefers it to the host's files. `restore` does not compare it with the addresses to which it restores.

## Fix

`restore` compares the addresses of the latest revision with those of its cluster file. If nodes have moved, it stages a new revision with the backup, which has the new addresses. With moved witnesses it refuses a file that lacks a node, or that shares one with a cluster which still runs. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_a_rehearsed_restore_saves_by_itself_and_leaves_the_real_cluster_alone` in tests/cluster/test_kept_revisions.py.

## Cost

That revision's cluster file has no comments.
