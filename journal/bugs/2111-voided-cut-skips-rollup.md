# 2111. An aggregator that takes a snapshot during a cut skips that rollup

Status: fixed

## Found by

The simulator, in seed 91016294 of d6213e9.

## How it showed

No replica got a rollup for over a second, and one that had restarted was not ready (P3, P10).

## Cause

Replacing the totals voids the cut that is being swept. The aggregator still counted that rollup as sent, so it waited a whole interval, and told the others that it was on schedule.

## Fix

A voided cut counts as never made, so the next is due at once.

## Test

`RollupMaker.ACutThatASnapshotVoidsIsMadeAgainAtOnce`, which failed without the fix. The seed passed with it.

## Cost

None.
