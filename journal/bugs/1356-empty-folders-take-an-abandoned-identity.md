# 1356. Three empty folders take the identity of a replica that a restore had refused

Status: fixed

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

A refused replica still ran when all three witnesses started empty. After `accept-loss` the total was 51 or 58, as fresh, where 8 was right. No release had it.

## Cause

With the fix of bug 1314, each witness took the first identity that it heard, and fetched that node's totals.

## Fix

That fix is undone, so three empty folders take nothing from any node.

## Test

`test_witnesses_that_start_without_their_disks_wait_for_them_though_a_replica_runs` in `tests/cluster/test_unmarked_cluster.py` shows that they take nothing.

## Cost

Bug 1314 is open again.
