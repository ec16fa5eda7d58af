# 4754. A new `announce_length` changes automatic diversions, but not those by hand

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/diversion_by_hand_keeps_old_length.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Divert one host by hand, and let a flood divert another. Add `announce_length_v4 = 24` to the response, and apply.

Expected two /24s. The diversion by hand was still a /32 after 20 s. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::ban` (bans/orders.cpp) stores the announced prefixes, and not the one that was ordered.

## Fix

An order holds its length, and the leader gives it the new one once every actor has that. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.ADiversionFollowsTheLengthOfItsResponse` in tests/unit/act/named_orders_test.cpp.

## Cost

An order of 0.9.0 keeps its length.
