# 6065. Restoring only the first shard takes the grown keys of another away

Status: fixed

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "promise". The promise: the shards that a restore leaves alone keep all that they have saved, as the command says (docs/deploy.md).

With two shards, take a backup. Grow a variable from 10 to 100 keys, and save 7 packets at key 50, which is in shard 1. Shard 0 loses its folders, and is restored.

Key 50 should have 7 packets. Replicas answer 404, until the variable is grown again, and nothing says to do so. It showed in 3 of 3 runs. In the control the backup is taken after the growth. That passes.

Release 0.9.0 had no restore of one shard. This came with the fix of bug 4203.

## Cause

The list of variables is a cell of shard 0, and goes back with it. `Restore::run` in src/cli/restore.cpp does not keep the sizes that the other shards' totals need, as `grow_to_held` does in a reshard.

## Fix

When the first shard goes back and the last does not, the restored list of variables gets the sizes that running nodes know, and at least those that the last shard's totals need.

## Test

`test_the_last_shard_keeps_the_keys_that_a_variable_has_gained` in tests/cluster/test_partial_restores.py.

## Cost

Such a restore reads the last shard's totals too. If no node remembers a variable's size, it ends at its last key that has a total.
