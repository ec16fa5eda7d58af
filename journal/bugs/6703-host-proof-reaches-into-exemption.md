# 6703. A host's proof can rest on traffic from its exemption

Status: fixed

## Found by

A [comparison of the manual's pages](../contradictions.md) with the code, by a model. Nothing was run.

## How it showed

By docs/actions.md, the next ban needs proof from traffic after the exemption's end. For a host whose flood begins just after that, the proof can include traffic from before it.

## Cause

The meter sums a whole window of `confirm_ms`. src/detector/alerts/alert_book.cpp then moves `proof.from` forward to the beginning of the flood, if the alert's peak would have proved the ban had it lasted throughout. That is right for a steady flood, and overstates an uneven one. src/detector/bans/plan.cpp compares only that time with the exemption's end.

## Fix

A proof keeps the true start of the meter's window. A ban just after an exemption may therefore wait for up to `confirm_ms`.

## Test

`AlertBook.AHostsProofIsDatedFromAllTheTrafficThatItRestsOn` in tests/unit/detect/alert_book_test.cpp was an expected failure, and now passes. `Exemptions.UnderRandomFaultsOneHoldsForItsTimeAndNoLonger` shows that a proof from before the end bans nothing.
