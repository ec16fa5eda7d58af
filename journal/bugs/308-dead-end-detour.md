# 308. An aggregator asks for a detour through a switch that the witnesses cannot reach

Status: fixed

## Found by

The outside check of sums, run by a model.

## How it showed

With two cuts and three switches, saving went on and no read was fresh.

## Cause

The witness obeyed a request for a detour without asking whether it could use that switch.

## Fix

It then takes another that it can use, and that the asking node does not avoid.

## Test

`AnAggregatorGetsItsDetourThroughASwitchThatTheWitnessesReach` in `tests/sim/progress_test.cpp`.

## Cost

None.
