# 1496. A kill just after `accept-loss` forfeits the refill

Status: fixed

Release 0.7.0 ends it: see [only commands make histories](../histories-and-marks.md). The rest of this page describes 0.6.1.

## Found by

The outside check of the refill, run by a model.

## How it showed

The witnesses were killed in the milliseconds between writing their new identity and their first checkpoint. A second `accept-loss` then counted from zero, though every replica ran, in 4 runs of 4. Release 0.6.0 counts from zero with or without the kill.

## Cause

A folder whose log has only the new identity is not blank, so its witness seeks no refill.

## Fix

None.

## Test

`tests/open/cases/refill_cut_short.py`, which is expected to fail.

## Cost

None.

## Tried

Nothing, since it was found too late.
