# 21006. A restore makes a router's old owner count what the new one has counted

Status: fixed

## Found by

A model as tester of the fix of [16604](16604-restore-drops-held-counts.md), on bbbc48cc. Its kind is "wrong", and it needs a partition of UDP alone, a move and a restore.
It breaks P1, and the rule of docs/traffic.md that a move never counts anything twice. It is new: release 0.13.0 passes the same script.

## How it showed

A cluster of two shards had no revision, and ran by its hosts' files. A router sent to two replicas. Its owner and one switch lost UDP to the other nodes.
The router was given to the second replica in the other side's files, and that replica took it by force. Then the operator ran `restore --shard 0`, which reached the old owner by HTTP.

The second shard then had 3,500 packets, though only 2,500 had been sent. It showed in 2 of 2 runs. With no restore, or with no switch on the old owner's side, nothing counted twice.

## Cause

It was read in the code. `TrafficReplica::abandon` renews a lapsed grant by itself, since "only a standby or a revision can have taken a router". But other hosts' files can take one too, and a restore has no revision to give out then.
`is_rivalled` stays false, because the replica still hears a switch, and the rumour of the forcing passes only through the other.
By reading, a cluster with a revision is safe if the replica has loaded the latest one before it starts again.

## Fix

The replica no longer renews its own grant, so samples count only on the witnesses' word. It leaves out those that wait, and logs their packets. That opens a part of [16604](16604-restore-drops-held-counts.md) again.

The tester proposed to renew only under the revision that the restore names. By reading, that is not exact either. The revision that moved the router may be known only to the lost witnesses and to a new owner that the command cannot reach.

## Test

`test_a_restore_counts_no_sample_without_a_grant_and_logs_their_packets`, which replaces the test of the renewal. The tester's script passes.
