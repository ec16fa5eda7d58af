# 4307. An `apply` that shows "cluster.toml: no change" sends all nodes to the witnesses' old addresses

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/apply_moves_witnesses_back.py`.
Its kind is "hang", and it needs plain use.

## How it showed

Move all witnesses by editing the last applied folder, copying it and restarting, as docs/apply.md says. Apply a new limit from another copy that is at the last revision.

The command should refuse. It exited with 0, and nothing was saved from then on. A further `apply` needs the witnesses, so it cannot mend this. It showed in 2 of 2 runs.

## Cause

As in 4306. `Change::try_out_at_old_addresses` also takes the old addresses from the cell, so the running witnesses are not asked.

## Fix

`apply` fetches the texts of every node that runs by its own files, shows what it would change there, and refuses to take an edit back without `--overwrite`. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_an_edit_made_without_witnesses_is_undone_only_by_a_change_that_shows_it` in tests/cluster/test_revoked_tokens.py.

## Cost

One more call for each distinct pair of files.
