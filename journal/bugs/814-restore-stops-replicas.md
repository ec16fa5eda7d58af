# 814. After a restore, replicas exit as if they had been replaced

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

Three of three replicas exited with "A later run of this replica has taken over".

## Cause

A replica's spool offered a life above the one that it had just registered.

## Fix

The [spool is gone](../calls-in-order.md). The finder's script passes.

## Test

The last day of `ABackupFromBeforeAnEarlierRestoreIsRefusedAndTheOthersGoOn` runs a replica after such a restore.

## Cost

None.
