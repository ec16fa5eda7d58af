# 1315. An ingress that missed a restore stops all saving

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A replica that takes sums was cut off during a restore. When it returned, all witnesses waited for updates that no node could supply.

## Cause

The restore kept the cluster's identity, so the replica's marks from the abandoned history proved a loss.

## Fix

That of [bug 1316](1316-missed-restore-merges-histories.md). The replica is refused by name.

## Test

`AReplicaThatMissedARestoreIsRefusedAndBringsNothingBack` in `tests/unit/library/cluster_past_test.cpp`. The finder's script, with sums and the guide's new line, passes too.

## Cost

As for bug 1316.
