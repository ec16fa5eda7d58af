# 1316. An ingress that missed a restore brings the abandoned history back

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A replica that takes updates was cut off during a restore. When it returned, a prefix that had been added since read 5,007 as fresh, where 7 were published.

## Cause

The restore kept the cluster's identity, so the witnesses took the replica's updates as repairs. To them a restore looked like folders that are old by accident, where that is right.

## Fix

The guide's `restore` leaves a file `restored` in each folder, with the time of the restore. Before it reads the folder, the witness replaces the identity in its files with a hash of that text. So every restore has an identity of its own, even of one backup, and nodes and folders from before are refused.

Folders that are put back without that file still count as old by accident, which is [bug 131](131-old-folders.md).

## Test

`AReplicaThatMissedARestoreIsRefusedAndBringsNothingBack` in `tests/unit/library/cluster_past_test.cpp`.

## Cost

One more line in `restore`. A replica that missed a restore must be restarted, and loses what it had counted meanwhile.

## Tried

The renewal of `accept-loss` was weighed on paper. It works the next identity out from the last, so two restores of one backup would share one.
