# 4707. A short ban of one address silently erases the standing order for its neighbour or its /24

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/second_ban_replaces_first.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Divert 10.0.1.7 with no end, and blackhole 10.0.2.0/24 with no end. Then divert 10.0.1.8 and 10.0.2.8 for 2 s. The response has `announce_length_v4 = 24`.

Expected the first two orders to outlast the short ones, or a refusal or a warning. Both answers were a plain 200, and 6 s later the router had no route at all. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::ban` (bans/orders.cpp) files an order under each announced prefix, and `OrderSet::add` keeps one order for a prefix. The earlier end, response, author and reason are dropped. A second ban of the very same address does the same.

## Fix

An order is filed under the prefix that was typed, so neighbours keep their own. A second ban of that very prefix still replaces the first, and its answer says what it cut short. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.AShortDiversionLeavesTheOrdersForItsNeighbourAndItsPrefix` and `ASecondBanOfOnePrefixSaysWhatItCutShort` in tests/unit/act/named_orders_test.cpp.

## Cost

The orders have a new version.
