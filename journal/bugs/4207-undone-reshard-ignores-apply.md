# 4207. After a reshard is undone, `apply` reports success and changes nothing

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/undone_reshard_ignores_apply.py`.
Its kind is "security", and it needs plain use.

## How it showed

Reshard, run one `apply`, and run the guide's `push_config`. Undo the reshard by putting the old cluster file back. Remove a token, and run `apply`, with the `--overwrite` that it asks for.

The token should be refused. `apply` exits with 0, and all 8 nodes accept the token. It showed in 3 of 3 runs.

## Cause

`Settings::at` in src/detector/config/settings.cpp keeps a host's own files whenever its note's revision is not below the latest. The note has the undone history's later generation, and does not name its cluster. So it outranks every later revision, and the node still reports that it has taken each.

## Fix

A stamp in each file decides whether it counts, and holds only for one cluster name. Nodes keep their revision through the undoing, so later ones outrank it, and its tokens and rules stay. `apply` exits with 4 if a node has the revision and runs by something else. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_undoing_a_resharding_brings_no_token_back_and_voids_no_later_change` in tests/cluster/test_kept_revisions.py.

## Cost

`apply` writes a line into both files.
