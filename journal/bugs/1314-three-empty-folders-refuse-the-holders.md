# 1314. Three empty folders refuse the nodes that hold everything

Status: open

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

All three witnesses of a founded cluster started with empty folders while every replica ran. They refused the replicas as another cluster's, and after `accept-loss` every total was zero.

## Cause

Three folders with no identity draw a new one, also where the file says `founded`.

## Fix

None. A safe one would refill only on the word of an operator, from nodes that agree on one identity, and would end in an identity that the old disks do not have.

## Test

`tests/open/cases/three_folders_lost.py`, which is expected to fail.

## Cost

None.

## Tried

45d379c let the witnesses take the identity of the first replica or aggregator that they heard. That caused bugs 1351, 1352 and 1356, which are worse, and was undone. The safe fix was not tried, for lack of time.
