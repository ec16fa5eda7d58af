# 4762. A diversion by hand that lacks some of its routes is confirmed with no warning

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/partial_diversion_gives_no_warning.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give ExaBGP a static route for the first /24 of a /22. Divert the /22 as four /24s.

Expected a warning, as comes when the static route is for the last /24. The answer listed all four as `announced`, and three were diverted. It showed in 2 of 2 runs.

## Cause

Read in the code. `Actions::Actor::carry_out` (actor/actor_orders.cpp) asks `shortfall` about the last prefix alone.

## Fix

The answer waits for every route of the order, and names those that are missing.

## Test

`NamedOrders.ADiversionIsConfirmedOnlyWithAllItsRoutes` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
