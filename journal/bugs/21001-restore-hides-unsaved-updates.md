# 21001. After a restore, a replica is stopped or retired as if its unsaved updates were saved

Status: fixed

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

A publisher is not drained while it has inherited updates. It drops those of a history that has ended when it registers. For the others it had no way to learn that they were saved, since a digest names only the newest life.
So it now asks the witnesses with the new message Saved, beside each offer. It also goes on offering until one of them confirms, where it used to give up after 40 offers.

Setting `lost_track_` would have been one line, but then every later stop of that run would have reported a loss, even with all counts saved.

A replica that has not registered yet cannot tell a restored shard from a spared one, so its stop exits with 1 in both.

## Test

`test_updates_from_before_a_restore_put_off_a_retirement_until_they_are_saved`. The tester's script passes with `stop`, `retire` and `wait`.
