# 1233. Totals stay split if the aggregators restart while two witnesses are down

Status: open

## Found by

The outside check of the newest fixes, run by a model.

## How it showed

Own totals were 11, 0 and 0, and marked stale, until the witnesses returned. It showed in 3 of 3 runs, and is what remains of [403](403-split-totals.md).

## Cause

This was read in the code, and not traced. The tail is fetched only from an aggregator, and one that starts needs two witnesses.

## Fix

None has been tried yet.

## Test

`open.1233` in `tests/open`, which is expected to fail.
