# 6041. After an upgrade, `reshard` and then `renumber` erase a tracked prefix and its saved total

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** loss. **Needs:** plain use.
- **Promise:** An upgrade and a renumbering keep the totals of tracked prefixes, also if one copy of the old change file is out of date.
- **Steps:** Stop a cluster of 0.6.1. Its replicas have the latest file of prefix changes. The operator's copy lacks the line that added a retired prefix again. Run `reshard`, then `prefixes renumber`, and start the cluster.
- **Expected / got:** The total should be 11, as it is when `renumber` runs alone and refuses. Both commands exit with 0, and the prefix gets 404. Only the old folders still have its total. It showed in 3 of 3 runs. The control passes.

## Cause

`require_whole_import` in src/cli/renumber.cpp guards retired prefixes only if that very command imported the change file. `reshard` has already imported the old copy, with no such guard. This was read in the code.

## Fix

A rebuild that has imported the change file leaves an empty file `imported` in its new folders, and passes it on while no witness has run on them. `renumber` then refuses as it does after its own import.

## Test

`test_a_reshard_does_not_let_a_renumbering_forget_a_tracked_prefix` in tests/cluster/test_rebuilt_imports.py.

## Cost

None.
