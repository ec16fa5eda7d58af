# 2402. `check` passes a variable `actions` that is too small for the backup

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

`check` passed a cluster file that gave the variable 100 keys. Actors read 16,384 of them, and the lead says that they then abort.

## Cause

Only the name of the variable was looked at.

## Fix

`check`, a start and a reload refuse it, and give the number that is needed.

## Test

`test_too_few_keys_for_the_backup_of_bans_fail_the_check` in `tests/cluster/test_edited_cluster_file.py`.

## Cost

None.
