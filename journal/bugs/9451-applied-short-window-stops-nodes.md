# 9451. Applied rules that are now refused stop replicas after an upgrade

Status: fixed

## Found by

A review of the changes that refuse windows under 10 ms, and `ban_prefixes = true`.

## How it showed

By the code, a replica could not start by a revision that 0.9.2 had applied with either.

## Cause

Applied rules were read as strictly as new ones.

## Fix

A node runs such a window, a group's too, as 10 ms. It runs `ban_prefixes = true` as `ban_unit = "host"`, which bans no bystander. `status` says so. `check`, `apply` and `up` still refuse a file that has either.

## Test

`test_applied_rules_that_are_now_refused_run_amended_until_others_are_applied` in tests/cluster/test_old_revisions.py, on folders that 0.9.2 wrote.
