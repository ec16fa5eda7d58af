# 6264. A retired replica that waits to save does not stop after a restore

Status: fixed

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "hang". A retired replica stops, and `restore` names the replicas that it could not reach (docs/deploy.md).

Retire a replica with an unsaved count while shard 1 is down. Restore that shard onto empty folders.

The replica should stop. It ran on for the 35 s that were watched. The command did not name it, though `status` says that it is refused. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from 9afbc128: 0.9.0 passes.

## Cause

`RunningNode::stop` waits to be told of a restore, but `Restore::find_nodes` leaves retired replicas out. Being outlived does not end the wait. This was read in the code.

## Fix

The wait ends 10 s after the witnesses of any shard have told the replica that they have left its history.

## Test

`test_a_restore_ends_the_wait_of_a_retired_replica` in tests/cluster/test_retirement_slow.py.

## Cost

None.
