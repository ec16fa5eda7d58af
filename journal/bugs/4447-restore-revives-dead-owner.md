# 4447. A restore gives exporters back to a dead replica

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/restore_revives_dead_owner.py`.
Its kind is "loss", and it needs several faults.

## How it showed

A backup is taken. The owner dies, its router is forced to another replica, and the backup is restored.

The replica that has counted the router since should go on. Nothing counts after the restore. `sflow_shared` is reported, but neither the command nor the guide warns of it. It showed in 2 of 2 runs. In the last, 349 of 349 packets were lost.

## Cause

`add_register`, called in `BackupApi::cut` (node/backup_api.cpp), copies the owners' cells. They describe running processes, and are restored as if they were data. Read in the code.

## Fix

A cell names the history in which it was written. In another, its owners and shares are ignored. A backup of an earlier release names none, and keeps its owners.

## Test

`Releases.AreNotNeededFromTheOwnersInABackup` shows it. It failed when they were kept. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
