# 1353. If witness 0 restarts just after `found`, the cluster never begins

Status: fixed

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

Witness 0 was killed 1 s after `tallycast found` had returned. `status` said to run `found`, which said that there was nothing to do. No release had it.

## Cause

`found` used up the tickets as soon as witness 0 had accepted, which is only in its memory and takes effect 2 s later.

## Fix

`found` repeats its request until a witness is ready, and only then uses up the tickets.

## Test

`test_a_cluster_begins_though_a_witness_restarts_as_soon_as_it_is_founded` in `tests/cluster/test_unmarked_cluster.py`.

## Cost

`found` takes about 2 s longer for each shard.
