# 6084. A diversion by hand loses every route while one actor has another `announce_length`

Status: fixed

## Found by

The outside check of the fixes to bans and orders, run by a model.

## How it showed

Its kind is "wrong". The promise: Bans that all actors allow are in force, and an actor that is merely behind suspends no ban in force.

Divert a /22 by hand. Change `announce_length_v4` from 24 to 23, and reload all replicas but one actor.

Expected the /22 to stay diverted, since both rules allow the order. The router still had no route after 22 s, and the list showed both /23s as suspended.

It showed in 2 of 2 runs, and the control passed. Release 0.9.0 passes. The change that files orders under the typed prefix (a45fc3df) caused it.

## Cause

Read in the code. Each actor derives the parts from its own rules (`parts_of`). `judge` in bans/plan.cpp wants every actor to uphold the very same prefix, so they agree on none.

## Test

`tests/open/cases/orders/other_length_withdraws_diversion.py`.

## Fix

An order holds its length, and the leader changes that only once every actor has the same rules. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.ADiversionKeepsItsLengthUntilEveryActorHasTheNewOne` in tests/unit/act/named_orders_test.cpp.

## Cost

While an actor is down, diversions by hand keep their old length.
