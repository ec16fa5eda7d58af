# 20709. Under flow records, a cut of 0.2 s ends the alert of a flood that goes on

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "wrong", and it needs one fault. docs/detection.md says that an alert ends only when the rate is proved to be under the limit. P8 holds again 200 ms after an outage.

A router with a timeout of 10 s reported a steady flood of ten times the limit, in one record for each timeout. The window had its default of 20 ms. The ingress's datagrams were dropped for 0.2 s, just as a record came. Its counts reached the totals. About four seconds later the alert ended at another replica, which then had no alert for 5 s, and called detection full all that time. When the same cut fell between two records, the alert stayed.

By the code, the time with no alert grows with the timeout, and a flood that lies wholly in the lost record is never flagged. Bug 16206 is alike, but needs a long window.

## Cause

This was read in the code. One tick's signal carries a whole timeout of a flow's traffic, and is never sent again. The meter remembers the gap for a second, however long the ingress's intervals are. `AlertBook::prove_calm` in src/detector/alerts/alert_book.cpp waits for a window, the hold and one interval since the last record that it saw, and a gap does not begin that wait anew.

## Fix

A gap is a dated [doubt](../doubt-is-not-calm.md), and the wait for calm begins anew after it. A flood that lies wholly in the lost record is still missed, and the gap is reported.

## Test

`Intervals.AGapThatTakesOneRecordOfAFloodDoesNotEndItsAlert` fails without it. The tester's script passes.
