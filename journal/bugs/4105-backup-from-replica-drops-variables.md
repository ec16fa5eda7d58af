# 4105. A backup from a replica drops added variables, which then read as a fresh zero

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/backup_from_replica_drops_variables.py`.
Its kind is "loss", and it needs the case that such a backup is for (the witnesses are lost).

## How it showed

Declare `errors` at replica 5, and publish there. Lose the three folders, take a backup, and restore it. Declare `errors` again, as a program does at each start.

(1500, 3). It reads a fresh (0, 0), and the total is under `unnamed-1`. The command warned only of orders and owners, and a running replica knew the name. It showed in 2 of 2 runs. The record check found the same for a variable's size.

## Cause

`BackupApi::cut` writes the variables that this one replica happens to know. A replica reads the cell `variables` only when a caller makes it (`variable_with` in `detector/node/variables_api.cpp`).

## Fix

Every replica and aggregator [follows the list of variables](../followed-variables.md), and a backup from a replica has that list.

## Test

`tests/cluster/test_added_variables_slow.py` takes the backup from a replica that never used the variable.

## Cost

See [the design](../followed-variables.md#cost).
