# 4319. `apply --dry-run` says "no change" for a change that lifts every ban

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/difference_hides_empty_list.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Ban an address. Add `bannable = []` to the rules, and run the dry run and then the command.

The difference should show the key. Both said "rules.toml: no change", and the ban was lifted. An operator who is told to read the difference before `--overwrite` cannot see this key either. It showed in 2 of 2 runs.

## Cause

`values_in` in src/cli/difference.cpp makes an entry only for each item of a list, so an empty list equals an absent one.

## Fix

An empty list is a value of its own in the difference. Lines about tokens and witnesses are also shown past the first hundred.

## Test

`test_the_difference_shows_an_empty_list_and_every_token` in tests/cluster/test_tried_changes.py.

## Cost

None.
