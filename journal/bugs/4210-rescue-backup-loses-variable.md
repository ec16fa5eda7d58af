# 4210. A backup from a replica loses an added variable that another running replica knows

Status: same as 4105

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/rescue_backup_loses_variable.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Add a variable, and use it at replica 2 only. Lose all three folders. Run `backup`, which takes another replica, and restore that.

The total should be 1000. It gives 404, and 0 once the variable is added again. Neither command mentions variables, and none can give the totals their name back. It showed in 4 of 4 runs.

## Cause

`BackupApi::cut` in src/detector/node/backup_api.cpp writes only the variables that its own callers have used. `take_cut` in src/cli/backup.cpp asks no other replica.

## Fix

Every replica and aggregator [follows the list of variables](../followed-variables.md), and a backup from a replica has that list.

## Test

`tests/cluster/test_added_variables_slow.py` takes the backup from a replica that never used the variable.

## Cost

See [the design](../followed-variables.md#cost).
