# 1355. With no aggregator, a replica that has fetched the tail still refuses the prefixes that were being read

Status: open

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

A prefix was read at a replica that takes sums, and published to once more. The aggregator and two witnesses died. The replica levelled its totals, but gave 503, "behind an earlier answer", for that prefix. No answer is wrong. It is what remains of bug 1233.

## Cause

`GivenTotals::is_ahead_of` needs `own.covers(origin)`, which only levelling with an aggregator establishes.

## Fix

None.

## Test

`tests/open/cases/read_prefix_refused.py`, which is expected to fail.

## Cost

None.

## Tried

Nothing, for lack of time.
