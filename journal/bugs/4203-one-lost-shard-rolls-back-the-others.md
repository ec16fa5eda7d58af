# 4203. The manual's rescue of one lost shard drops saved counts in the sound shards

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/one_lost_shard_rolls_back_the_others.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Lose the three folders of shard 1. As the manual says, run `backup`, start those witnesses, and restore that backup. Publish to shard 0 between the two commands.

Shard 0 lost nothing, and acknowledged the publish, so its total should be 1010. It is 10. No command restores one shard alone. The counts are in `before-restore-1.backup`, but restoring that drops what was saved since in turn. It showed in 3 of 3 runs.

## Cause

`Restore::run` in src/cli/restore.cpp always begins a new history in every shard.

## Fix

If some shards have lost their folders, `restore` takes only those back, and says so. `--shard N` chooses by hand. The new history notes that it was restored in part, so a second run with that backup spares the other shards too. [The design](../giving-data-up.md) has the options.

## Test

`test_the_rescue_of_one_shard_leaves_the_others_alone_however_often_it_runs` in tests/cluster/test_hosted_losses.py.

## Cost

Taking every shard back while one is lost needs `--shard` for each. Replicas still start again, and drop what they had not yet saved in any shard.
