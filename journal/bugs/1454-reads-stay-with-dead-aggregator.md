# 1454. While no aggregator is current, reads stay with one that cannot answer

Status: fixed

## Found by

A reading of the code, by a model, and CI, where a read across two shards kept calling the sound one stale.

## How it showed

In the simulator, with every switch down and one aggregator dead, no read reached the other. Each waited for its whole deadline, and then fell back on the replica's own totals or was refused.
With saving down, the same happened whenever the last answer had come from another source.

## Cause

Only a repeated read moved to another aggregator, and reads are not repeated while no aggregator is current.

## Fix

While none is current, a read goes to an aggregator whose last reply could have been given. If there is none, the replica's own totals answer at once, if they may.

## Test

`ReadsLeaveADeadAggregatorEvenIfTheOtherIsStale` and `WhileNothingIsSavedReadsGoStraightToTheSourceOfTheLastAnswer` in `tests/sim/cut_off_sums_test.cpp`.

## Cost

None. A local read during an outage of saving can still make ordinary reads be refused until it ends, since no aggregator can then prove that it has as much.
