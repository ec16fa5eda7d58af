# 4119. `backup` refuses replicas that list all topics, and `accept-loss` then gives their totals up

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/backup_refuses_listed_topics.py`.
Its kind is "loss", and it needs the case that such a backup is for (the witnesses are lost).

## How it showed

Run the replicas of a cluster of two topics with `--subscribe 0 1`. Add no variable. Lose the three folders, and run `backup` and `accept-loss`.

A backup "from any running replica that has all topics". The command says that there is none, and `accept-loss` is accepted. It showed in 2 of 2 runs.

## Cause

`holder_in` in `runtime/api/holding.cpp` refuses any replica that lists topics, since it would lack an added variable. `ReplicaMachine::on_published` likewise tells the witnesses that it has no totals.

## Fix

A replica that lists every topic of a shard now takes that whole shard, as if it had listed none. So it serves `backup`, holds up `accept-loss`, and gives the witnesses a snapshot after two lost folders. That alone left the first case failing, since `init --topics 2` gives the spare keys eight more topics, which the operator had not listed. So `--subscribe` with the topics of all listed prefixes takes those too. [The design](../giving-data-up.md) has the options.

## Test

`test_replicas_that_list_their_topics_stand_in_for_lost_witnesses` in tests/cluster/test_hosted_losses.py.

## Cost

A replica that lists all topics of the first shard also receives and holds the added variables.
