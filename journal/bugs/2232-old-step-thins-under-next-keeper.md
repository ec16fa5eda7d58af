# 2232. A step between two keepers is taken for one between the next two

Status: fixed

## Found by

The simulator, in seed 87108946 of 0.6.0.

## How it showed

One replica missed a flood of 1.15 times the limit (P8), which began just before a switch was killed, 220 ms after other faults had ended.

## Cause

A meter remembers a step to a new keeper for 300 ms, and thins every ingress that follows another keeper than its own by that much. Within that time a third keeper took over with no step.
The signals that were still dated under the second were thinned for the 18 ms that had been stated between the first two.

## Fix

The meter notes when the keeper that a step led to is followed by another with no step, and thins nothing between those two. A step that any node states ends that.

## Test

`Reception.AStepBetweenTwoKeepersIsNotTakenForOneBetweenTheNextTwo`, which failed without the fix. It also demands that a follower of the first keeper is still thinned, and one of the second if another step is stated.
With the fix, the seed passes on its own draws.

## Cost

None was seen.
