# 6062. Against witnesses of 0.9.0, `accept-loss` empties a shard and says that nothing was changed

Status: open

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "loss". The promise: of several shards, only those named with `--shard` give anything up (docs/cli.md). Releases with one wire format work together (docs/deploy.md).

The nodes run release 0.9.0, with two shards. Shard 1 loses its folders, and the replicas restart. Run the new `accept-loss` with no shard.

The shard should go on waiting. The command exits with 1 and says "nothing was changed", but the shard has begun anew, and a saved total of 100 is a fresh 0. It showed in 3 of 3 runs. In the control the nodes run the new release. That passes.

The command of 0.9.0 also emptied the shard, but did not deny it. The false report comes from the fix of bug 4202.

## Cause

`accept_in` in src/cli/found.cpp relies on `?only=replicas`, which a witness of 0.9.0 ignores. Its answer has no `waits_for`, so `accepted` is not looked at. `restore` refuses witnesses of an earlier release, and this command does not.

## Test

`tests/open/cases/recovery/accept_loss_empties_older_shard.py`, with `TALLYCAST_0_9` naming the program of release 0.9.0.
