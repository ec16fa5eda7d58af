# 16001. Large adds made a replica drop a whole tick

Status: fixed

## Found by

Two models that tested 0.13.0, each by itself. The second filed it as 16301.

## How it showed

A replica that takes updates was given 2^62 bytes twice for one key, within one tick. Every key's counts of that tick were then missing from the totals. All adds had returned true, and `stop` said that all was saved.

## Cause

The fast thread passes a tick's sums to the first thread through an adder. The fix of [9301](9301-negative-counts-subtract.md) made an adder refuse a batch in which any count is 2^63 or more. That check is meant for callers, but it was applied to these sums too, and nobody read its result.

## Fix

The inner path is `Adder::add_sums`, which checks nothing and cannot refuse. Both public forms of `add` are `[[nodiscard]]`, so the compiler shows each place that ignores a refusal.

## Test

`SumsOfAnySizeInOneTickLoseNoKeysCounts` in tests/unit/library/held_counts_test.cpp.
