# 1297. One zero timestamp stopped a capture for 57 years

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

One frame had time 0, between two that were 20 ms apart. Nothing after it was played, and nothing was reported.

## Cause

The return from a stray stamp was known only within 10 ms of the stamp before it. A first frame at time 0, or a stray stamp in the future, stalled it
likewise.

## Fix

A step forward is a return if it ends within a tenth of its length from the old time, and the true silence is kept. No silence of more than a day is
waited for.

## Test

`Replay.StrayStampsInASilenceLeaveItAsItWas` and `Replay.AClockThatLeapsByYearsMakesNoSilence`. The script that first showed it passes.

## Cost

A true silence of more than a day is left out. A stray stamp that is less than a day ahead is still waited for, as a silence.
