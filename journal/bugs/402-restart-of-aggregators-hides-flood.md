# 402. A restart of the aggregators hid any flood, with `full`

Status: fixed

## Found by

The outside check of histories, run by a model.

## How it showed

A flood passed while the only aggregator restarted within a second. No replica flagged it or reported anything.

## Cause

Holes were looked for only between two lists of one run of one meter.

## Fix

`Outlook` keeps one time up to which the lists of all meters and runs join up. A list that begins later is a hole, unless another meter that is still heard may yet cover it. The hole is reported as `late_rates`, with no sure rate.

## Test

`Lists.*` in coverage_test.cpp. Two of the three fail without the fix, and the third checks that a restart beside a running meter is no blindness. The script that first showed it passes.

## Cost

A replica is `blind` for 1.5 s after each time that no meter ran.
