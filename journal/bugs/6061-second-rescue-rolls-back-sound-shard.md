# 6061. Rescuing a second shard from the same backup also takes the first one back

Status: fixed

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "loss". The promise: if only some shards have lost their folders, only those go back in a restore (docs/deploy.md).

Shard 1 loses its folders, and is restored from a backup. It saves 100 more packets. Then shard 0 loses its folders, and is restored from the same backup.

Sound shard 1 should have 101 packets, and has a fresh 1. The command exits with 0. The dropped counts are left only in before-restore-1.backup. It showed in 3 of 3 runs. In the control the first rescue uses another backup. That passes.

Release 0.9.0 always took all shards back. This is a gap in the fix of bug 4203.

## Cause

`Folders::need_restore` in src/cli/restore.cpp counts `were_chosen` for as long as the restored history lasts, even when another shard is the lost one. By the code, all copies of folders share the label "an unknown time, in part", so different copies match too.

## Fix

While any shard is lost, only the lost ones go back. With none lost, the command repeats only the latest run that spared some shards, which it knows by the one generation that a run gives to all its histories.

## Test

`test_the_rescue_of_a_second_shard_spares_the_first_that_was_rescued` in tests/cluster/test_partial_restores.py.

## Cost

None.
