# 9405. A flood that ended under `alert_only` is banned when that is taken away

Status: partly fixed

## Found by

The same run as bug 9403. A second model read the fix, and found what is left.

## Cause

A case stays open for a moment after its record has ended, and new rules let it prove a ban from the old traffic. The host had been over its limit.

## Fix

A proof by packets counts only if the flood went on after the rules changed. Under slow flow records that delays the ban of a flood that goes on, until its next record. A host that the meters prove can still be banned so, while its alert is active.

## Test

`test_an_unban_convicts_no_neighbour_under_alert_only` failed before. No test shows what is left.
