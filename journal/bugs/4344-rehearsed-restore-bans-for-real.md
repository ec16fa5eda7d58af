# 4344. A ban that is tried on a rehearsal of a restore is carried out by the real cluster

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/rehearsed_restore_bans_for_real.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Keep a copy of the folder, apply one more limit, and take a backup. Give every node a spare host in the copy, start those, and restore there. Ban an address through a spare replica.

The real cluster should see nothing of it. The call got 200, and the real leading actor wrote the `ban`. It showed in 3 of 3 runs.

## Cause

As in 4302. The spare replica takes the real actors' addresses from the backup, and passes the order to them. `CallSignature` covers neither the history nor the caller's address.

## Fix

`restore` compares the addresses of the latest revision with those of its cluster file. If nodes have moved, it stages a new revision with the backup, which has the new addresses. With moved witnesses it refuses a file that lacks a node, or that shares one with a cluster which still runs. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_a_rehearsed_restore_saves_by_itself_and_leaves_the_real_cluster_alone` in tests/cluster/test_kept_revisions.py.

## Cost

That revision's cluster file has no comments.
