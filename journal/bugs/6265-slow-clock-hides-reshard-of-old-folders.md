# 6265. With a clock that is behind, `reshard` turns folders from before a restore into fresh totals

Status: open

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "loss". Old folders give the saved totals or a refusal (R8).

Restore a backup, and save 100 more packets. Stop, and put the folders from before the restore back. Reshard with a clock that is a minute behind, and so before the restore.

The command should refuse. It succeeded, and a replica gave a fresh 1 for 101. It showed in 2 of 2 runs, and not with the trigger left out.

Release 0.9.0 has it too (4208). By the code, 70b2a919 has opened this case again.

## Cause

`Lineage::objection` now passes over a mark whose generation is above the rebuild's, which comes from the command's clock. This was read in the code.

## Test

`tests/open/cases/seal/slow_clock_hides_reshard_of_old_folders.py`
