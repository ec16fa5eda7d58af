# 1103. After refused publishes, the next accepted ones blind the whole ingress

Status: fixed

In 0.7.0, [stated intervals](../intervals.md) ended what was left, as the `Refusals` tests can show. The rest of this file is from before that.

## Found by

An outside check of the library, run by a model.

## How it showed

Two seconds after an outage of saving, a client published again. Floods in that replica's capture that began in the next 100 ms were flagged nowhere, in 3 of 3 outages.

## Cause

A [retry](510-retry-flagged-as-flood.md) is dated over the time since the first refusal. The signal gave that as the spread of the whole tick, and a meter discards a tick whose spread is over 300 ms.

## Fix

The signal now has no such spread, and says only that some of its traffic is in no rate. A meter counts the rest, and names the ingress as unheard, so no sure rate is given.
A flood of publishes that is taken for a retry is still seen up to 100 ms late, and that is reported. A call that gives its times is never taken for one. For other calls [no fix is possible](510-retry-flagged-as-flood.md).

## Test

`Refusals.ARetryHidesNoFloodThatAnAdderCountsBesideIt` and `Refusals.ARetryThatCouldHideAFloodOfPublishesIsReported` in `tests/unit/library/lifetimes_test.cpp`. `Refusals.ADatedFloodIsNotTakenForARetry` is there too. What remains is the second of the `KnownIssues` in `tests/unit/runtime/call_dating_test.cpp`.

## Cost

None.

## Tried

Giving the spread as 40 ms kept the other counts, but made the sure rate false for floods of publishes.
