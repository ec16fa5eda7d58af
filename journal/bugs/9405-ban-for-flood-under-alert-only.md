# 9405. A flood that ended under `alert_only` is banned when that is taken away

Status: fixed

## Found by

The same run as bug 9403. A second model read the fix, and found what is left.

## Cause

A case stays open for a moment after its record has ended, and new rules let it prove a ban from the old traffic. The host had been over its limit.

## Fix

The first fix had a case remember when its prefix became bannable, and asked that the flood went on after that. It missed hosts that the meters prove, a group inside a tracked prefix, a group's sum, and a flow record that is dated after its flood's end.

An actor now keeps its last four sets of rules (`PastRules`). A proof starts a ban only if every set since the start of its traffic allowed one, which covers `bannable` and rules with no outputs too. Otherwise it is only a reading.
An actor knows no rules from before its start, so it bans no flood that had ended by then. The cost is that a flood which goes on through such a change is banned after one more proof: up to `confirm_ms`, or two timeouts of flow records.

Asking for new proof after any change of rules needs no memory. It was not built, since every unrelated change would then put off bans under flow records.

## Test

`test_a_flood_that_ended_under_alert_only_is_never_banned` failed before for all three kinds of proof. `PastRulesTest.*` has the late flow record.
