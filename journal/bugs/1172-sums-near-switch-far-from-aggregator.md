# 1172. A replica that takes sums, near its switch and far from the aggregator, adopted no rollup

Status: partly fixed

## Found by

The outside check of the core, run by a model.

## How it showed

With the switch beside it and the aggregator 150 ms away, a replica's own totals grew 29 s old, and it was not ready 12 s after
a restart (P3, P10). At 25 ms most reads fell back on its own totals. Answers were marked stale, and none was wrong.

## Cause

Every wait for an aggregator used the round trip to the switch, so fetches and reads were given up before an answer could come.

## Fix

The replica times each aggregator's replies, and waits for the longer of the two round trips. A rollup is fetched by its sender's.
Reads and the tail go by that of the nearest aggregator that answers, so that a far one does not slow down a near one's repeats.

## Test

`FarSums` in tests/sim/far_sums_test.cpp. Both tests failed without the fix.

The finder's script at 150 ms now passes: the replica is ready 1.2 s after a restart. But its totals were exact only 1.15 to 1.38 s
after the last publish, on a busy machine, where P3 allows 1 s. That remains open, and has no test.

## Cost

A replica waits longer before it gives up on an aggregator whose replies have been slow.
