# 4761. Renaming a group withdraws its `on_sum` diversion

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/renamed_group_loses_sum_diversion.py`.
Its kind is "loss", and it needs plain use.

## How it showed

With `linger_ms = 600000`, let a group's sum get its four /24s diverted, which hides the flood. Change only the group's name, and apply.

Expected the diversions to stay. All four were withdrawn. It showed in 2 of 2 runs.

## Cause

Read in the code. The entry of a sum holds only the group's name, and `WantedBans::apply_rules` (proof/wanted_bans.cpp) finds no such group.

## Fix

The proof of a sum holds the group's prefixes, by which the group is found under a new name. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.ARenamedGroupKeepsTheDiversionOfItsSumBesideItsFilters` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version. A group whose name and prefixes both change in one step counts as another.
