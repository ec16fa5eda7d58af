# 1057. After `accept-loss`, its advice leaves out the replicas that started during the wait

Status: partly fixed

## Found by

Two outside checks on 0.5.0, run by models. Bug 1013 is the same.

## How it showed

The operator restarted the replicas that had run since before the loss, as told. Those that had started later never became ready.

## Cause

A node keeps the first identity that it is told, which during the wait is the old one.

## Fix

The command no longer says whom to restart, and points to `status`. That names each node which is refused, and says that those started since must restart too.

## Test

`WhereNoNodeHasTheUpdatesOnlyAnOperatorResumesSaving` in `tests/unit/library/lost_folders_test.cpp` checks that such a node is told.

## Cost

Those nodes still need a restart.

## Tried

A node that was never ready could take the next identity by itself. It may have fetched some of the lost updates by then, so it would have to empty every part of itself first.
