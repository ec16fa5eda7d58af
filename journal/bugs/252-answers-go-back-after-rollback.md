# 252. After the witnesses were rolled back, a running replica's answers went back

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

Replicas that had answered 150 answered less, and as fresh.

## Cause

Old folders passed for whole, and an aggregator that had restarted from them answered reads.

## Fix

Witnesses [ask the replicas what they have published](../two-lost-disks.md) before they go on, and a replica refuses a reply that has less than an earlier one. [131](131-old-folders.md) has what is left.

## Test

The `OldCopies` cases of `tests/unit/library/lost_folders_test.cpp`.
