# 4204. Retiring dead replicas gives their saved counts up, with no `accept-loss`

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/retiring_dead_replica_drops_saved_counts.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Let replicas take sums. While witness 2 is down, publish at replica 0, and then kill the two hosts that have the other witnesses and replicas 0 and 1. Start the witnesses, two of them with disks that are not mounted. They wait. Run `ingress retire` for the dead replicas, and reload.

The command prints "its counts stay in the totals", so the witnesses should go on waiting. They resume in the same history, and give a fresh total of 10 where 1010 were saved. It showed in 4 of 4 runs.

## Cause

`LostUpdates::unheard` in src/protocol/exact/witness/lost_updates.cpp passes over retired replicas, even when a loss is known. That ends `waits()`.

## Fix

Once a loss is known, a retired replica counts as unheard, like one that has restarted. Only the folders' return, `restore` or `accept-loss` then ends the wait.

## Test

`test_retiring_a_dead_replica_does_not_end_the_wait_for_its_updates` in tests/cluster/test_hosted_losses.py.

## Cost

A cluster with any retired replica no longer recovers from two lost folders by itself. A record of where that replica ended would be lost with the same folders.
