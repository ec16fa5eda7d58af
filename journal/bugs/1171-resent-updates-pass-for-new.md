# 1171. After an outage, a restarted subscriber names nobody while publishers hold counts back

Status: fixed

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

An update may also wait after it was sent, in a queue on the way to the switch, where its publisher cannot mark it. So a subscriber does not count a publisher's life as heard until an update
calls one saved whose stamp the subscriber has read. That update was made after the queue had ended. A manifest says nothing of saving, and counts from 50 ms after the first.
The clock would still be misjudged if that update too, and all after it so far, waited in a second long queue.

## Test

`ARestartedReaderNamesAPublisherThatResendsOldUpdates` and `ARestartedReaderNamesAPublisherWhoseUpdatesWaitedOnTheWayToTheSwitch` in `tests/sim/freshness_rules_test.cpp` cover updates, sums and partial subscribers.
Three of the first's four seeds failed without the first part of the fix, and all twelve cases of the second without the last.

## Cost

An old update is copied and signed once more. Its publisher is named as holding until its next update, even if it was idle. Two copies of an update may differ in this flag.


After a subscriber or a publisher starts, the publisher is named as silent for one more update, which is 100 ms if it is idle.
