# 6062. Against witnesses of 0.9.0, `accept-loss` empties a shard and says that nothing was changed

Status: fixed

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "loss". The promise: of several shards, only those named with `--shard` give anything up (docs/cli.md). Releases with one wire format work together (docs/deploy.md).

The nodes run release 0.9.0, with two shards. Shard 1 loses its folders, and the replicas restart. Run the new `accept-loss` with no shard.

The shard should go on waiting. The command exits with 1 and says "nothing was changed", but the shard has begun anew, and a saved total of 100 is a fresh 0. It showed in 3 of 3 runs. In the control the nodes run the new release. That passes.

The command of 0.9.0 also emptied the shard, but did not deny it. The false report comes from the fix of bug 4202.

## Cause

`accept_in` in src/cli/found.cpp relies on `?only=replicas`, which a witness of 0.9.0 ignores. Its answer has no `waits_for`, so `accepted` is not looked at. `restore` refuses witnesses of an earlier release, and this command does not.

## Fix

Excusing replicas has a path of its own, `/v1/excuse-replicas`, which release 0.9.0 refuses. An acceptance that does not say what it gave up is reported as a loss of updates.

## Test

`test_excusing_replicas_in_one_shard_gives_nothing_up_in_another` in tests/cluster/test_hosted_losses.py calls the new path. Only the first case runs release 0.9.0.

## Cost

With several shards, witnesses of 0.9.0 can be excused only by naming their shard.
