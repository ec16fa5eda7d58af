# 4122. With all folders lost, `accept-loss` sends the operator to `backup`, which refuses too

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/backup_and_accept_loss_both_refuse.py`.
Its kind is "hang", and it needs the loss of the three folders.

## How it showed

All replicas take sums, and each lists one of two topics. Lose the three folders. Run `backup` and `accept-loss`.

One of them works. Both exit with 1, and `status` says to run `backup` and to restart no replica. It showed in 2 of 2 runs.

## Cause

`ReplicaMachine::on_published` goes by `RolledTotals::takes_all`, which is true if the listed topics touch every segment of 32,768 keys. `holder_in` goes by the topics.

## Fix

`backup` now asks what the witnesses are told: whether the replica takes every segment of the rollups. Such a replica does hold all totals, whatever topics it lists.

## Test

`test_replicas_that_list_their_topics_stand_in_for_lost_witnesses[sums of one segment]` in tests/cluster/test_hosted_losses.py.

## Cost

None.
