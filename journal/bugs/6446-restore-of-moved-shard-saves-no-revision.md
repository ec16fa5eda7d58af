# 6446. Restoring a later shard onto new hosts names a revision that no node gets, and the next `apply` is refused

Status: fixed

## Found by

The outside check of the operator's tools in release 0.9.1, run by a model.

## How it showed

Its kind is "promise". If the cluster file moves witnesses, `restore` makes a new revision with them. `apply` refuses only what may undo another's change (docs/apply.md).

Give two shards their own hosts, apply, and take a backup. Lose the hosts of shard 1. Write new addresses into the file, copy it to all hosts, start those witnesses, reload and restore. Edit a limit, and run `apply --dry-run`.

The restore said "The cluster will run by revision 2", and the totals came back. But the nodes stayed at revision 1, which has the dead hosts' addresses. `apply` refused, since the files "were not edited from revision 1". It showed in 2 of 2 runs, and not when shard 0 was the lost one.

## Cause

`settle_revision` puts the revision into the first shard's cut, which `Restore` does not stage when it leaves that shard alone. `note_in` still stamps the operator's files with it.

## Fix

The command gives the new addresses to every running node itself, and replicas write them into the first shard. [The design](../replaced/relocations.md) has the reasons.

## Test

`test_a_later_shard_moves_alone` in tests/cluster/test_moved_restores_slow.py. It fails on 0.9.1.

## Cost

See [the design](../replaced/relocations.md#cost).
