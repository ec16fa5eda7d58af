# 1447. `found` returns when only one witness has begun

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

Two witnesses had slow disks, and the power failed as `found` returned. `status` said to run `found`, which said that there was nothing to do.

## Cause

`found` waited for one ready witness. With one checkpoint, the other two folders count as lost.

## Fix

It waits until two of each shard are ready. The third then recovers as from any empty folder.

## Test

`test_a_power_cut_as_found_returns_leaves_a_cluster_that_starts` in `tests/cluster/test_unmarked_cluster.py`.

## Cost

`found` takes as long as the second slowest disk.
