# 1171. After an outage, a restarted subscriber names nobody while publishers hold counts back

Status: partly fixed

## Found by

The outside check of the core, run by a model.

## How it showed

The switch and the aggregator were killed, and started 3 s later. For some tens of milliseconds, answers were fresh and named nobody, although all five publishers held back
3.1 s of counts. That breaks P4. No saved update was missing.

## Cause

A publisher resends its last updates from before the outage, which say that nothing is held back, and they get new stamps. A subscriber that has just started has no earlier
sample of the publisher's clock, so it takes their delay for the clocks' offset. The publisher then counts as heard just now, and as holding nothing.

## Fix

A publisher sets the holding flag in any update that it sends over 300 ms after its tick, and signs it anew. The wire's layout is the same.
An update or manifest that ends a holding also replaces the time when its publisher was last heard. So an old copy without the flag, from a witness, leaves it named as silent.

## What stays open

An update may wait for long after it was sent and before it is stamped, as in a queue on the way to the switch. Its publisher cannot mark it. A subscriber that started
meanwhile, and has no dated sample of that publisher's clock, may leave it unnamed for up to 300 ms. This has been seen only in the simulator.

## Test

`FreshnessRules.ARestartedReaderNamesAPublisherThatResendsOldUpdates` in `tests/sim/freshness_rules_test.cpp` covers updates, sums and a partial subscriber. Three of its four
seeds failed without the fix, and one with only the publisher's half. `KnownIssues.ARestartedReaderNamesAPublisherWhoseUpdatesWaitedOnTheWayToTheSwitch` is expected to fail.

## Cost

An old update is copied and signed once more. Its publisher is named as holding until its next update, even if it was idle. Two copies of an update may differ in this flag.

## Tried

Nothing was built for what stays open, for lack of time. A subscriber could distrust a publisher's clock until an update calls one saved that the subscriber has dated.
That would keep answers stale for about one more heartbeat after each start.
