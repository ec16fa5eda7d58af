# 4204. Retiring dead replicas gives their saved counts up, with no `accept-loss`

Status: open

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/retiring_dead_replica_drops_saved_counts.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Let replicas take sums. While witness 2 is down, publish at replica 0, and then kill the two hosts that have the other witnesses and replicas 0 and 1. Start the witnesses, two of them with disks that are not mounted. They wait. Run `ingress retire` for the dead replicas, and reload.

The command prints "its counts stay in the totals", so the witnesses should go on waiting. They resume in the same history, and give a fresh total of 10 where 1010 were saved. It showed in 4 of 4 runs.

## Cause

`LostUpdates::unheard` in src/protocol/exact/witness/lost_updates.cpp passes over retired replicas, even when a loss is known. That ends `waits()`.
