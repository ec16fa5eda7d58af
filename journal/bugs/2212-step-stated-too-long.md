# 2212. A step of the common time is stated for too long

Status: fixed

## Found by

The simulator, in seed 91003951 of d6213e9. Seed 82006008 of 596a304 looks alike.

## How it showed

A flood was missed 250 ms after a spell of jitter. Others were missed 120 to 200 ms after a queue.

## Cause

A node that finds that it had misjudged its path states the step as an error, until the others will have found theirs. That took a beat to find and a beat to state.
A step larger than the path was taken for a clock that had stood still, and stated for 300 ms. But the lines before and after a step may be off in opposite directions.

## Fix

The two spans are added. A node whose time rests on a path of over 1 ms greets every 25 ms, and a step is stated for three of those intervals.
Loss is judged by the Hellos of the beat alone, since those in between would hide it.

## Test

`Clocks.AFloodIsFlagged120MsAfterAQueueThatLastedSinceTheStart`, which was expected to fail, and `NoErrorIsStated200MsAfterAStepFromOneLopsidedPathToAnother` and
`ALostBeatIsNoticedAmongTheHellosOfAFarNode` in `tests/sim/clock_rules_test.cpp`.

## Cost

A node that is over 1 ms from the keeper, and has no synchronised clock, sends each switch 40 FastHellos a second and not 10.
