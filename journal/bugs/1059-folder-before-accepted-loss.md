# 1059. One witness's folder from before `accept-loss` makes every replica exit

Status: fixed

## Found by

An outside check of the operator's tools on 0.5.0, run by a model.

## How it showed

The old folder joined the other two. Its lives outranked those of the running replicas, and counts that had been given up came back.

## Cause

Any folder with the previous identity could move on to the next, however long ago the loss was accepted, and a stream in common made it no stranger.

## Fix

Once the others have a checkpoint of another identity, a folder with updates joins only if one of its logs has that identity too, which shows that it took part. Otherwise it is refused by name.

## Test

`AFolderFromBeforeAnAcceptedLossIsRefused` and `AWitnessThatCrashedWhileALossWasAcceptedGoesOn` in `tests/unit/library/cluster_past_test.cpp`. The finder's script passes.

## Cost

An Identity has one more byte.
