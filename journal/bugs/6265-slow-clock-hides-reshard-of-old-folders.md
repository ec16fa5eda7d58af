# 6265. With a clock that is behind, `reshard` turns folders from before a restore into fresh totals

Status: fixed

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "loss". Old folders give the saved totals or a refusal (R8).

Restore a backup, and save 100 more packets. Stop, and put the folders from before the restore back. Reshard with a clock that is a minute behind, and so before the restore.

The command should refuse. It succeeded, and a replica gave a fresh 1 for 101. It showed in 2 of 2 runs, and not with the trigger left out.

Release 0.9.0 has it too (4208). By the code, 70b2a919 has opened this case again.

## Cause

`Lineage::objection` now passes over a mark whose generation is above the rebuild's, which comes from the command's clock. This was read in the code.

## Fix

The exception is taken out again, so a mark of any later history objects.

## Test

`test_a_slow_clock_does_not_let_folders_from_before_a_restore_be_resharded` in tests/cluster/test_hosted_restores.py.

## Cost

An operator who undoes a reshard, restores the old cluster, and then goes back to the resharded one must run `accept-loss` or `restore` there.
