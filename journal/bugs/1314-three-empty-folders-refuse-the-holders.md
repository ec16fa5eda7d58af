# 1314. Three empty folders refuse the nodes that hold everything

Status: fixed

Release 0.7.0 ends it: see [only commands make histories](../histories-and-marks.md). The rest of this page describes 0.6.1.

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

All three witnesses of a founded cluster started with empty folders while every replica ran. They refused the replicas as another cluster's, and after `accept-loss` every total was zero.

## Cause

Three folders with no identity draw a new one, also where the file says `founded`.

## Fix

The witnesses ask the running nodes for their identity, and tell each other what they hear. Only after `accept-loss`, and only if all three hear one history, do they fetch it. They end in a new identity, so their old disks are refused.
A node that has been told of its refusal does not answer, and `accept-loss` is refused while two histories do.

A kill at one moment forfeits the refill, which is [1496](1496-refill-cut-short.md). A lone node that missed a restore, and was never told, would refill the abandoned history. `status` names it first, and only the operator can know.

## Test

`ThreeFoldersLost` in `tests/unit/library/lost_folders_test.cpp`, and `cluster.three_folders_lost`, which was an expected failure before.

## Cost

No layout changes, but the messages Published and Identity have new uses. Nodes of 0.6.0 ignore those, so the refill needs this release everywhere.

## Tried

45d379c let the witnesses take the identity of the first replica or aggregator that they heard. That caused bugs 1351, 1352 and 1356, which are worse, and was undone.
