# 4714. Part of a diversion comes back after its confirmed unban

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/unban_misses_suspended_part.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Divert a /22 by hand as four /24s. Retire one /24, as when a route flaps. Unban the /22, which gives 200. Track the /24 again.

Expected no route. The /24 was diverted again, with no end. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::unban` (bans/orders.cpp) looks for the parts in `plan_.bans`, which lacks suspended orders.

## Fix

A divided diversion is one order, and an unban looks for diversions among the orders and not among the bans in force. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.AnUnbanLiftsTheSuspendedPartsToo` in tests/unit/act/named_orders_test.cpp.

## Cost

The orders have a new version.
