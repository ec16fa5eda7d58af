# 752. In a partition `unban --all` is confirmed and a ban stays

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

One side of a partition confirmed a ban. The other then confirmed `unban --all`, and the ban outlasted the heal.

## Cause

The order was turned into unbans of the bans that the actor knew.

## Fix

It is now one record, a sweep, that voids every earlier order. While an actor is silent, the others read the backup before an order and write it
afterwards. Stamps follow the foremost clock that an actor has heard of, so they keep their order in a partition.

## Test

`LiftingAllReachesBansThatTheActorHasNotHeardOfWhateverItsClock` in `tests/unit/act/orders_test.cpp`. The finder's script now passes.

## Cost

Orders take longer while an actor is silent.
