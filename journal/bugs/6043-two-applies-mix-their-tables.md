# 6043. Two runs of `apply --prefixes` both exit with 0, and leave untracked a customer who is in both tables

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** loss. **Needs:** plain use.
- **Promise:** `apply --prefixes` tracks exactly its list, and exits with 3 if another command got in between.
- **Steps:** Track a /23 and its two /24s. Two operators with equal files apply at once. One table has the /23, and the other the /24s.
- **Expected / got:** One table should hold, or one command should fail. Both exit with 0 and report revision 2. All three prefixes are retired. It showed at the first attempt in 3 of 3 runs. The control passes.

## Cause

`commit` in src/detector/node/apply/apply_api.cpp takes a rival's revision with equal bytes for its own, since a revision has no table and no id of its call. Both then write differences that were planned against the old table. This was read in the code.

## Test

`tests/open/cases/operator/two_applies_mix_their_tables.py`

## Fix

After it has saved the rules, `apply` [gives every shard's prefixes a new version](../versioned-prefix-changes.md#rules-and-tables), in order and only from the version that it planned by. So one of two rivals stops at the first shard, and exits with 3.

## Test

`test_two_tables_that_are_applied_together_are_not_mixed` in `tests/cluster/test_rival_changes_slow.py`.

## Cost

See [the design](../versioned-prefix-changes.md#cost).
