# 4309. `restore` brings back a revoked token that no cluster file lists

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/restore_revives_token.py`.
Its kind is "security", and it needs several faults (the disaster that a backup is for).

## How it showed

Take a backup. Revoke a token, and copy the cluster file to the hosts, as docs/access.md says. Lose all data folders, start the nodes, and restore.

The token should stay out, as it did before the restore. Afterwards all 8 nodes took it, and a publish with it got 200. Neither `restore` nor `status` said anything of it. It showed in 2 of 2 runs.

## Cause

As in 4302. The backup's revision overrides the hosts' newer files, and `ClusterDigests::of` leaves the tokens out, so `status` cannot see it.

## Fix

A host's file whose stamp is later than the backup's revision outranks it. `restore` also stages its own files in that revision's place if they are later. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_a_restore_keeps_a_revoking_that_only_the_operators_files_have` in tests/cluster/test_kept_revisions.py.

## Cost

None.
