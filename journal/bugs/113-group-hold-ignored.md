# 113. A group's hold is ignored, an alert shows an old limit, and a later history is read

Status: fixed

## Found by

A check of release 0.4.0, run by a model. Part of it was found by reading the code.

## How it showed

A group with `hold_ms` and no limit got the default hold. By the code, an active alert kept its old limit after a reload, and a history file of a later version was read.

## Cause

The hold came only with a group's limits, an alert took its limit once, and the history's version was not checked.

## Fix

`hold_ms` follows the longest match, an alert shows the new limit, and a later history is refused and kept. See [rules-for-parts](../rules-for-parts.md).

## Test

- `Policies.AGroupWithNoLimitGivesItsHoldAndLeavesTheLimitsAlone` in `tests/unit/act/policy_test.cpp`
- `test_an_active_alert_shows_the_limit_of_a_reload` in `tests/cluster/test_orders.py`
- `test_a_history_of_a_later_release_is_refused_and_kept` in `tests/cluster/test_orders.py`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It covers only the hold, and passed.

## Cost

None was recorded.
