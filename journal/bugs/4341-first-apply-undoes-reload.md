# 4341. The first `apply`, from an older copy, brings back a token that a reload had revoked

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/first_apply_undoes_reload.py`.
Its kind is "security", and it needs plain use.

## How it showed

In a cluster with no revision, remove a token, copy the files and reload. Apply a new limit from an older copy.

The command should refuse. It printed the token in the difference and went on, and all 8 nodes took it again. It showed in 2 of 2 runs.

## Cause

`Change::require_base` skips its check while the number is 0.

## Fix

Nodes remember the tokens that they have seen removed, and name them in the trial. `apply` then needs `--overwrite 0`. Stamps alone could not end this, since nothing has one before the first revision. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_the_first_apply_does_not_undo_a_reload` in tests/cluster/test_revoked_tokens.py.

## Cost

One more file in each node's folder.
