# 16516. A flood that keeps changing its kind passes at five times its host's limit

Status: partly fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

A steady 150,000 pps was UDP for 40 ms in every 400, and otherwise TCP. With limits of 20,000 for the host and 10,000 for its UDP, 107,000 passed.

## Cause

A narrower limit's excess was subtracted at its highest of the last 250 to 500 ms, since nobody knew which time a reading was of.

## Fix

Each reading states its time, and only the excess of that time is subtracted. See [What a wider limit is held against](../wider-limits.md).

The tester's script then passed 30,675 and 32,460 pps on a busy machine, and it allows 30,000. What is left is the time that a reading takes: by calculation about 27 ms after each change, in which all of the flood passes. P14 allows 50 ms for a change. Giving up the spare bin would save 5 ms, but a neighbour would then lose packets whenever two readings of one turn came in the wrong order.

## Test

`DropBookTest.AHostIsHeldAsSoonAsItsFloodChangesKind` and `Policing.HoldsASumSoonAfterAFloodOnOneKeyHasSpreadOverAll`. `tests/open/cases/policing/changing_kind_passes.py` is expected to fail.
