# 6267. `accept-loss --shard 0` makes grown keys of shard 1 answer 404

Status: open

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "promise". Only the named shard loses its data (docs/deploy.md).

Grow a variable, and save at a new key. Stop the replicas, empty the folders of shard 0, accept that loss, and start the replicas.

The key should have 7 packets. It got 404, and `status` said that nothing is wrong. It showed in 2 of 2 runs, and not with the trigger left out.

Release 0.9.0 fails too.

## Cause

The list of variables is lost with shard 0, and only `restore` has `keep_growth`. This was read in the code.

## Test

`tests/open/cases/seal/accepted_loss_hides_grown_keys.py`
