# 1482. An ingress with a longer change file counted for no added prefix

Status: fixed

## Found by

The outside check of the fixes to the operator's tools, run by a model.

## How it showed

An addition was pushed but not reloaded, and an ingress restarted while two witnesses were down. It missed a flood at a prefix that had been added long before, in 2 runs of 2. No release had this.

## Cause

The attempt at [1445](1445-ingress-off-during-a-restore.md) took any other digest of the changes for a conflict.

## Fix

That attempt was undone.

## Test

None of its own, since the code is gone.

## Cost

None.

## Tried

Nothing else.
