# 4226. A replica that missed two reshards stops all saving when it returns

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/replica_from_before_reshard_stops_saving.py`.
Its kind is "hang", and it needs one fault.

## How it showed

While one ingress is down, reshard to two shards, and later back to one. Let that host boot with the cluster file that it had.

The replica should be refused or catch up, and the others should go on. The witnesses report lost folders, although none is, and no replica saves. Stopping that replica does not end it. It showed in 3 of 3 runs.

## Cause

Frames carry the layout and not the name, so the replica is admitted with its old mark. `Rebuild::build` gives a rebuilt history the origin of `found`. For that origin, `LostUpdates::on_mark` takes any earlier mark as proof of a loss.

## Fix

A rebuilt history names its parent, and has a later generation. Only a history with no parent takes an earlier mark for proof of a mistaken founding. So the old mark is void, and the replica catches up.

## Test

`test_a_replica_that_missed_two_reshards_stops_nobody` in tests/cluster/test_hosted_rebuilds.py.

## Cost

None. A history that an earlier release rebuilt has no parent until its next rebuild or restore.
