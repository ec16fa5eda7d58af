# 144. Traffic under the limit was flagged as it moved during a stall

Status: partly fixed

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

Only on paper. The signals of traffic that left an ingress during its stall equal those of traffic that stayed, beside a flood at another. Thinning such counts enough would hide a flood of twice the limit through ingresses that all stall,
which is flagged today. Counting them only in spans that hold the whole stall, as sFlow's batches are, might cure stalls of over 17 ms, and is left to try.
