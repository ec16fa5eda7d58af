# 4212. Finishing the add of one replica undoes the later retirement of another

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/apply_undoes_retire.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

One operator runs `ingress add --no-reload`. A second retires a replica in the folder that was last applied, copies it to the hosts and reloads, as docs/apply.md allows. The first runs `apply`.

`apply` should show that and refuse. It exits with 0, its difference has only the new replica, and the retired one can run again. Any other edit that was reloaded is undone in the same way. It showed in 3 of 3 runs.

## Cause

`describe` in src/detector/node/apply/apply_api.cpp gives the last revision as the present state, even at a node that runs by edited files. `Change::require_base` in src/cli/apply.cpp trusts that.

## Fix

`apply` fetches the texts of every node that runs by its own files, shows what it would change there, and refuses to take an edit back without `--overwrite`. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_an_edit_made_without_witnesses_is_undone_only_by_a_change_that_shows_it` in tests/cluster/test_revoked_tokens.py.

## Cost

One more call for each distinct pair of files.
