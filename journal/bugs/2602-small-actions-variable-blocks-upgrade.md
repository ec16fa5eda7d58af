# 2602. A cluster that takes no actions cannot start with a small variable `actions`

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

With 100 keys in that variable and no output in the rules, no replica started. A cluster that has run cannot change a variable without losing its totals.

## Cause

The fix of [2402](2402-backup-with-too-few-keys.md) refused the variable even where nothing uses it.

## Fix

It is refused only where the rules name an output. Elsewhere it counts as absent, so there is no backup of bans.

## Test

`test_too_few_keys_for_the_backup_of_bans_fail_the_check_of_a_cluster_that_acts` in `tests/cluster/test_edited_cluster_file.py`.

## Cost

None.
