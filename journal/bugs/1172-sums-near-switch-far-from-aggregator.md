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

Where the switch is over 150 ms away by round trip, the aggregator also sends a rollup's head without waiting for the echoes of its pages.

Rollups now have [spares](../far-rollups.md), and their sender waits for no echo from a switch that is over 150 ms away. What is saved then reaches the replica in half a second.
What remains is the update that is lost on its 250 ms to the switch, and is saved only after the second has passed. Regions keep a switch near each replica.

## Test

`FarSums` in tests/sim/far_sums_test.cpp. Its first two tests failed without the first part of the fix.

The finder's script at 150 ms then passed, but totals were exact only 1.15 to 1.38 s after the last publish. `FarConvergence.TakesUnderASecondWithTheSwitchesFarFromTheAggregator` covers that:
the worst of its eight seeds took 0.91 s from the drain before the second part, and 0.37 s with it. The script then took 0.48, 0.77 and 1.08 s from the last publish, so P3 is still missed at times.
A test at 250 ms was expected to fail.
In that test a count crosses the distance three times, which takes 750 ms, and any loss adds 500. So only spare pages and updates could keep the bound at its 1% loss.

`GreatestDistance.WhatIsSavedCrossesToTheSwitchesInHalfASecond` replaces that test, and passed in 64 draws of 64.

## Cost

A replica waits longer before it gives up on an aggregator whose replies have been slow.
