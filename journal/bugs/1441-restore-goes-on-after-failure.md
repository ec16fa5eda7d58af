# 1441. The guide's `restore` went on after a failed step

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

Where each witness's folder was a mount point, the backup was unpacked over the present files, which destroyed them. Where one `ssh` failed, `restore` returned 0 and the cluster gave a fresh 1,001 for a backup of 1.

## Cause

The function checked no status, and a mount point cannot be moved aside.

## Fix

It checks the backup before it stops anything, and starts nothing after a failed step at a witness. It copies each folder aside and empties it in place.

## Test

`tests/cluster/test_backup.py`, since [commands replaced the guide's functions](../backup-and-restore.md).

## Cost

Each host needs room for a copy of its witness's folder.

## Tried

Nothing else.
