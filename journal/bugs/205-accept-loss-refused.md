# 205. `status` asks for `accept-loss`, which is refused

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

One witness was recovering from a damaged folder when another came back empty. Neither took `accept-loss`.

## Cause

Only a witness whose own folder was damaged, and which had not passed its check of identity, could accept.

## Fix

The [wait after two lost disks](../two-lost-disks.md) was rewritten for 0.5.0, and any witness that waits now accepts. The finder's script passes.

## Test

`EmptyFoldersOfAFoundedClusterWaitUntilAnyWitnessAcceptsTheLoss` in `tests/unit/library/cluster_past_test.cpp`, and `tests/unit/library/lost_folders_test.cpp`.

## Cost

None.
