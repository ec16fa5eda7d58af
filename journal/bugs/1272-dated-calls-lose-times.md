# 1272. Past 8,192 entries in a tick, calls lost their times

Status: fixed

## Found by

The outside check of the record of requests, run by a model.

## How it showed

A retry of 10,000 items with true times shared its tick with a present call. A host at 0.85 times the limit was flagged at 1.2, for 12 hosts of 15.

## Cause

All calls went through one adder, whose slower table dates its counts evenly over the times of all that it holds. The fix of [1232](1232-large-backlog-loses-its-date.md) had kept only very old calls out of it.

## Fix

A call with times now goes to the fast thread whole, in a bounded queue of its own. Past its bounds the counts enter no rate, and the meters report that.

## Test

`test_a_large_retry_keeps_its_times_beside_other_calls` fails without the fix. The finder's script passes.

## Cost

A call with times copies its entries into memory of its own. The time for that was not measured.
