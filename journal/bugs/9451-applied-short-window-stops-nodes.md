# 9451. An applied window under 10 ms stops replicas after an upgrade

Status: fixed

## Found by

A review of the change that refuses such windows.

## How it showed

By the code, a replica could not start by a revision that 0.9.2 had applied with `window_ms = 5`. No `apply` could mend that in the usual way, since one needs a running replica.

## Cause

Applied rules were read as strictly as new ones.

## Fix

A node runs such a window, a group's too, as 10 ms, and `status` says so. `check`, `apply` and `up` still refuse a file that has one.

## Test

`test_applied_windows_under_10_ms_run_with_10_until_others_are_applied` in tests/cluster/test_old_revisions.py, on folders that 0.9.2 wrote.
