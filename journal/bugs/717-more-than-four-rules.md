# 717. A victim gets more than four Flowspec rules

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

Under floods of five kinds, a third of the victims had five rules.

## Cause

Each actor kept to four, but the plan took the union of their choices.

## Fix

The union drops rules that another covers, and leaves out an actor's choice if that would make more than four.

## Test

`ActorsThatChooseDifferentFiltersGiveAVictimNoMoreThanFour` in `tests/unit/act/deeds_test.cpp`. The finder's script now passes.

## Cost

None.
