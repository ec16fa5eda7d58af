# 4209. `restore` goes on when it fails to keep the running nodes' totals

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/restore_destroys_only_copy.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Let one replica miss a restore and run on. Save 1000 more. Lose all three folders, start the witnesses, and restore the old backup.

The totals should be kept as `before-restore-1.backup`, or the command should stop. It prints that they "are not kept", with advice to stop a replica and run it again. Then it goes on, and restarts the three replicas that held the only copy. It exits with 0. It showed in 3 of 3 runs.

## Cause

`Restore::keep_unsaved` in src/cli/restore.cpp catches every error of `take_backup`. It does not tell "no node has totals" from "they could not be taken".

## Fix

The command keeps one file for each history that running nodes hold, so differing histories are no error any more. Any other failure, for 10 s, stops the restore before it changes anything. So does a replica that has its port open and does not answer, if no other holds the shard. A shard that no node holds no longer keeps the others from being saved.

## Test

`test_a_restore_keeps_the_totals_of_each_history_that_a_replica_holds` and `test_a_restore_stops_while_the_only_holder_of_the_totals_is_paused` in tests/cluster/test_hosted_losses.py.

## Cost

A stuck replica must be stopped before such a restore. One that cannot be reached at all is only named, since no step may need every ingress.
