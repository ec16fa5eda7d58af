# 1161. The flood after an unbanned one gets a blackhole

Status: fixed

## Found by

The outside check of the latest fixes to bans, run by a model.

## How it showed

A filtered flood was unbanned, and the outputs were taken out of the rules and put back. The next flood was blackholed, although `flowspec` was on.
With no change of rules, the unbanned flood's rule came back beside the new one.

## Cause

Filters only grow while a victim's entry lasts, and a blackhole stays one. The fix of [1501](1501-watching-undoes-unban.md) kept the entry under rules
that have no filters.

## Fix

A flood that follows an unbanned one starts with its own filters. Floods are proved anew when a reload allows filters.

## Test

`TheFloodAfterAnUnbannedOneHasOnlyItsOwnFilters` in `tests/unit/service/inquiry_test.cpp`, and `ARestartedActorAddsToItsEarlierFilters` in
`tests/unit/act/deeds_test.cpp`. The finder's two scripts pass.

## Cost

None.
