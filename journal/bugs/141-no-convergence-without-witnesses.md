# 141. Totals do not converge while every witness is dead

Status: open

## Found by

A reading of the project's records.

## How it showed

The simulator excuses replicas that take sums, partial subscribers, and two replicas that have each dropped a body which the other lacks.

## Cause

See [bug 403](403-split-totals.md), which is the same with two witnesses down. In that bug's script a partial subscriber does converge.

## Fix

None yet. The last of the three has no fix in bounded memory.

## Test

`tests/sim/split_totals_test.cpp`, which is expected to fail.

## Cost

None.
