# 21001. After a restore, a replica is stopped or retired as if its unsaved updates were saved

Status: open

## Found by

A model as tester of the fixes of [16604](16604-restore-drops-held-counts.md) and [16607](16607-retirement-drops-held-counts.md), on bbbc48cc. Its kind is "loss", and it needs one shard to be down.
It breaks P6, the exit status of a replica in docs/reference.md, and the refusal to retire in docs/operations.md. Release 0.13.0 loses these counts already in the restore.

## How it showed

The second of two shards was stopped, and a router then reported 50,000 packets for it. They went into updates that nobody answered. The operator ran `restore --shard 0`.

On SIGTERM the replica then exited with 0 at once. In another run `apply` retired it and exited with 0. When the shard returned, its total was 0 in both.
With no restore, the stop exits with 1 and `apply` refuses. If the replica is left running after the restore, all 50,000 arrive.

## Cause

It was read in the code. `Publisher::drained` looks at neither `inherited_` nor `leftovers_`, and is true while there is no window. `Publisher::retire` sets `lost_track_` for an earlier life's updates, but `inherit` does not.
Both `ReplicaDriver::stop` and `is_saving` trust it. Counts that are also held back by key hide the bug, so it takes an ingress with no later traffic for that shard, such as one that was drained.

## Fix

None. An inherited update with counts should keep `drained` false until it is known to be saved, or is dropped with its history.

## Test

`tests/open/cases/changes/restored_replica_forgets_unsaved.py` is expected to fail, with `stop` and with `retire`.
