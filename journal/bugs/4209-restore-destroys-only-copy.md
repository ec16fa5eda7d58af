# 4209. `restore` goes on when it fails to keep the running nodes' totals

Status: open

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/restore_destroys_only_copy.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Let one replica miss a restore and run on. Save 1000 more. Lose all three folders, start the witnesses, and restore the old backup.

The totals should be kept as `before-restore-1.backup`, or the command should stop. It prints that they "are not kept", with advice to stop a replica and run it again. Then it goes on, and restarts the three replicas that held the only copy. It exits with 0. It showed in 3 of 3 runs.

## Cause

`Restore::keep_unsaved` in src/cli/restore.cpp catches every error of `take_backup`. It does not tell "no node has totals" from "they could not be taken".
