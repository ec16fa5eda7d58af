# 70. Totals go back after two witnesses lose their folders

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

One witness was down, the other two were emptied, and the aggregators on their hosts restarted. In 8 of 13 recoveries a replica that had answered 100 answered less, down to 19.

## Cause

The witnesses recovered first and looked for a loss afterwards, so a new aggregator proved its totals against emptied witnesses.

## Fix

Before they recover, the witnesses ask every publisher how far it has got, and wait until they hold all of that. See [two-lost-disks](../two-lost-disks.md).

## Test

- `TwoFoldersEmptied.AReplicaNeverGoesBackThoughTheAggregatorsAreLostToo` in `tests/unit/library/lost_folders_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed: no total went down in 6 recoveries.

## Cost

Nothing is saved during the wait. If a replica has restarted, only `accept-loss` ends it.
