# 4112. A replica that missed a restore stays ready, and serves the abandoned totals

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/outlived_replica_serves_on.py`.
Its kind is "wrong", and it needs one fault during a restore.

## How it showed

Publish 100, back up, and publish 900. Pause replica 2, restore, and let it go on.

A refusal, or (100, 1). After 10 s it gives (1000, 10) marked stale, and `/readyz` gives 200. Its own status says that the witnesses refuse it. It showed in 2 of 2 runs.

## Cause

`ReplicaMachine::caught_up`, `KeeperMachine::caught_up` and `ReplicaMachine::status` do not look at `Context::is_outlived`.

## Fix

A replica whose history two witnesses have left counts as not caught up, so it refuses reads and is not ready. It does not exit, since the witnesses may yet get their old folders back.

## Test

`AbandonedHistory.ItsReplicasGiveNoTotalsAndAreNotReady`, with updates and with sums.

## Cost

Its totals cannot be read until it is restarted.
