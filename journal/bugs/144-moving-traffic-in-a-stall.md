# 144. Traffic under the limit was flagged as it moved during a stall

Status: fixed

In 0.7.0, [stated intervals](../intervals.md) ended what was left, as `Coverage.UnmarkedTrafficThatLeavesAnIngressDuringAShortStallIsNotFlagged` can show. The rest of this file is from before that.

## Found by

A reading of the project's records, by a model.

## How it showed

0.8 of the limit was flagged in 100 of 100 seeds on 0.4.0.

## Cause

Counts were dated by their tick.

## Fix

Marked counts are [dated by when they passed](92-moving-traffic-flagged.md). Counts that a program does not mark can still be flagged so on a starved host.

## Test

`KnownIssues.UnmarkedTrafficThatLeavesAnIngressDuringAShortStallIsNotFlagged` in `coverage_test.cpp` is expected to fail.

## Tried

No whole fix is possible. The signals of traffic that left an ingress during its stall equal those of traffic that stayed, beside as much again at another. P8 forbids a flag for the first and demands one for the second.
The stall is reported as `long_ticks`, which the test above now checks.

Lowering `kStalledSpread` in `reception.cpp` from 40 ms to 17 ms was built and run. It cures the test above, and the other 247 tests of `detect_test` pass. But the counts of an ingress that is only 7 ms late
would then enter no short window, unless they are over the limit by themselves. It was not run on the simulator's seeds or a busy cluster, so it is not in.
