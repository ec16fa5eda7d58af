# 1442. The guide's `back_up` returned 0 for a backup that could not be restored

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A full disk left empty archives. A name that was used twice overwrote the archives and kept the old cluster files. A folder that was a link was saved as only the link.

## Cause

The function checked no status, and `tar` does not follow links by default.

## Fix

It refuses a name that exists, follows links, stops at a failed step, and names the backup only once it is whole.

## Test

`tests/cluster/test_backup.py`, since [commands replaced the guide's functions](../backup-and-restore.md).

## Cost

None.

## Tried

Nothing else.
