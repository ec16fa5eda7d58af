# 6262. `apply` retires a replica that holds counts, though the manual says that it refuses

Status: fixed

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "loss". `apply` refuses while a replica that is to be retired holds counts that it cannot save (docs/deploy.md).

Kill the witnesses of shard 1, and send samples for 2 s. Retire the replica, apply, and stop it. Start the witnesses.

The command should refuse. It exited with 0, and the fresh total was 260 of 2,100 packets. It showed in 2 of 2 runs, and not with the trigger left out.

It is a gap in the fix for 6047. Release 0.9.0 has no such refusal.

## Cause

`Change` in src/cli/apply.cpp asks only `names_of` the new file, which leaves retired replicas out. So the check in `TrafficReplica::try_out` is never reached. This was read in the code.

## Fix

`apply` now asks each replica that it is about to retire. The check had seen the fix for [6047](6047-retired-replica-drops-held-counts.md) before that part of it was in.

## Test

`test_a_retired_replica_keeps_its_counts_while_a_shard_is_down` in tests/cluster/test_retirement_slow.py.

## Cost

A dead host that is being retired costs `apply` one more timeout.
