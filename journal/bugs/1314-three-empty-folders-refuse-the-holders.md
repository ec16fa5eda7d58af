# 1314. Three empty folders refuse the nodes that hold everything

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

All three witnesses of a founded cluster started with empty folders while every replica ran. They refused the replicas as another cluster's, and after `accept-loss` every total was zero.

## Cause

Three folders with no identity drew a new one, also where the file says `founded`.

## Fix

Witnesses that wait on three such folders take the identity of the first signed frame from a replica or aggregator. They then refill as after the loss of two disks. If nodes of two identities run, the witnesses go on waiting.

## Test

`ThreeFoldersLost` in `tests/unit/library/lost_folders_test.cpp`.

## Cost

None.
