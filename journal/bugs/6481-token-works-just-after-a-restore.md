# 6481. Just after a restore, nodes take a revoked token from their hosts' old files

Status: fixed

## Found by

It was a lead of the outside check of the operator's tools in release 0.9.1, run by a model.

## How it showed

Revoke a token by `apply`, take a backup, lose all folders and restore. When the command had ended, nodes still took the token.

## Cause

They got the backup's revision only once a replica had read it from the witnesses.

## Fix

The command gives it to every running node first. [The design](../replaced/relocations.md) has the rest.

## Test

`test_every_node_has_the_backups_tokens_when_the_command_ends` in tests/cluster/test_moved_restores_slow.py. It fails on 0.9.1.

## Cost

None.
