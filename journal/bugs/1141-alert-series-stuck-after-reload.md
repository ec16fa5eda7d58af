# 1141. After a reload during a flood, `tallycast_alert` stays 1

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A flagged prefix was given a group of its own. When the flood had ended, the series of the old rule was still 1 at every replica, and the shipped rule
would have paged until each was restarted.

## Cause

A series is named by its prefix and rule, and the alert's end was noted only under the new rule.

## Fix

News of a prefix's alert ends its series under any other rule.

## Test

`AnAlertThatMovesToAnotherRuleEndsUnderBoth` in `tests/unit/service/attacks_test.cpp`. The finder's script passes.

## Cost

None.
