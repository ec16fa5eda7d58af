# 6064. With stopped witnesses, restoring a damaged shard takes the sound shard back too

Status: fixed

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "loss". The promise: if only some shards have lost their folders, only those go back in a restore (docs/deploy.md). A witness on the command's host may be stopped.

Take a backup, save 100 more packets, and stop the cluster. The folders of shard 1 lose their logs, and their checkpoints are cut short. Restore the backup, and start all nodes.

Sound shard 0 should have 101 packets, and has a fresh 1. It showed in 3 of 3 runs. In the control the witnesses are started before the restore. That passes.

Release 0.9.0 always took all shards back. This is a gap in the fix of bug 4203.

## Cause

For a stopped witness, `Restore::add_witness` in src/cli/restore.cpp asks `history_in`, which reads only the checkpoint's first record. So no shard seems lost, and `choose_shards` takes all.

## Fix

The command opens a copy of each stopped witness's folder as that witness would, and takes its verdict.

## Test

`test_damage_is_seen_in_the_folders_of_stopped_witnesses` in tests/cluster/test_partial_restores.py.

## Cost

It needs temporary room for one folder, and the time to read each. Folders that are whole but old still show only to running nodes, and `status` then gives the command with `--shard`.
