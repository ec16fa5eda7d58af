# 16512. Two large policed sums leave no room for any later flood

Status: partly fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

Two groups of 9,000 scattered /24s were flooded over their sums. A flood on one host of a third group then passed whole.

## Cause

An interface's table has 16,384 rules, and each part of a sum takes one. The newest subjects were left out, however small.

## Fix

Subjects with the fewest parts now come first, so sums take only what single floods leave. The parts of sums beyond 16,384 still pass, which `status` reports. Letting all parts of a sum share one rule would end that, and is not done.

## Test

`DropBookTest.ASumOfManyPartsComesAfterALaterSingleFlood`, which was written after the fix. The finder's script failed before it. `tests/open/cases/policing/large_sums_fill_the_table.py` shows the sums that still pass, and is expected to fail.
