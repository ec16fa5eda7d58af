# 4202. `accept-loss` for one shard also empties another, and does not say so

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/accept_loss_hits_every_shard.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Cut the power of a cluster with two shards. Start the witnesses, with the disks of shard 1 not mounted. Shard 0 only waits for replicas, and `status` offers `accept-loss` for that. Run it.

Shard 1 should keep waiting, or the command should ask which shard is meant. It exits with 0 and names no shard. Shard 1 begins an empty history, and a total of 1000 reads as a fresh 0. It showed in 3 of 3 runs.

## Cause

`accept_loss` in src/cli/found.cpp calls every witness of every shard, and succeeds if any accepts. One call also stands for two acts in `WitnessMachine::accept_loss`: excusing replicas, which is harmless, and giving data up.

## Fix

Excusing replicas is a call of its own, which never gives data up. In a cluster of several shards that is all that a plain `accept-loss` does. It names any shard that still waits, and only `--shard N` gives that one's data up. The command says what each shard loses. [The design](../giving-data-up.md) has the options.

## Test

`test_excusing_replicas_in_one_shard_gives_nothing_up_in_another` in tests/cluster/test_hosted_losses.py.

## Cost

A script that accepts losses in a cluster of several shards must name them.
