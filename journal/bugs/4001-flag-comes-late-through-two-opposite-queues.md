# 4001. A flag comes late through two opposite queues

Status: assumption

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A flag comes up to 1.25 s after its flood, with unsynchronised clocks and two opposite queues.

## Cause

A node with no synchronised clock takes half of its quickest round trip for each direction. A queue that stands during all of its round trips to a switch passes for distance.

## Fix

A node that first measures a switch while a queue of over 100 ms stands on the way to another keeps the shorter path for 20 s, and counts the rest as an error of its clock.
For queues that stand from the nodes' start, or for longer than that, [no fix exists](../opposite-queues.md#the-second-row-has-no-fix). The flag is then late but true.

## Test

`NewWays.OppositeQueuesDoNotPassForTheDistanceToASpareSwitch`, which failed in two of its four clusters before the fix.
`KnownIssues.NoFlagComesLateThroughOppositeQueuesThatStandFromTheStart` shows what is left, and is expected to fail.

## Cost

If the new switch is truly farther, that node's traffic counts for less for 20 s, and `status` says `clock_error`.

## Checked by another model

The argument holds. Its two worlds differ only in the clocks' offsets and in how each round trip divides, which no node can see. P8 lets a far replica add its delay, so it does demand the flag in the first world, and forbids it in the second.
Giving up flags between far sites would meet the second demand, and break the first. This was a reading, and nothing was run.
