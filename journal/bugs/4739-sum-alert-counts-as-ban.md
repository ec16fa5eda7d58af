# 4739. `actions_in_force` counts an alert on a sum as a ban

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/sum_alert_counts_as_ban.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Let a group with no `on_sum` pass its `sum_pps`.

Expected 0, as `/v1/bans` lists none. The gauge was 1. It showed in 2 of 2 runs.

## Cause

Read in the code. `condition_of` (actor/condition.cpp) uses `plan.bans.size()`, which has the targets of sums too.

## Fix

The gauge counts only the bans of prefixes.

## Test

`AnAlertOnASumIsNotCountedAsABan` in tests/unit/act/notifications_test.cpp.

## Cost

None.
