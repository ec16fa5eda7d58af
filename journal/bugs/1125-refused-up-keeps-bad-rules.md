# 1125. `up` with rules that do not fit rewrites the cluster's files

Status: fixed

## Found by

The outside check of the operator's tools on 0.5.0, run by a model.

## How it showed

`up --rules` exited with 1, but the cluster file named the bad rules, and `up --dir` no longer started.

## Cause

The rules were read but not compiled against the prefixes, and rules from options were written before they were read. `init` had the same gaps.

## Fix

Both commands compile the new rules before they write anything.

## Test

`test_up_and_init_change_nothing_for_rules_that_do_not_fit` in `tests/cluster/test_checked_changes.py`. The finder's script was not rerun after the fix, and has not been kept.

## Cost

None.
