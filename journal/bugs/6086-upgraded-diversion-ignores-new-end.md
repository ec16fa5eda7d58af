# 6086. After an upgrade, a new end for a diversion is confirmed, and the diversion never ends

Status: fixed

## Found by

The outside check of the fixes to bans and orders, run by a model.

## How it showed

Its kind is "loss". The promise: An order replaces the earlier one for its prefix, and lasts until its time is up. An upgrade keeps bans as they were.

With 0.9.0, divert a /22 and a host with no end. Upgrade as the changelog says. Give both orders again, for 2 s.

Expected the routes to go. Both answers were 200 with no warning. After 12 s all five prefixes were still diverted, with no end.

It showed in 2 of 2 runs, and the control passed. Release 0.9.0 passes. The change that files orders under the typed prefix (a45fc3df) caused it.

## Cause

Read in the code. Orders of 0.9.0 stay filed under their /24s. The new order has another key, so it does not replace them, and `add_order` takes the later end.

## Fix

A new diversion replaces the orders of 0.9.0 for the prefixes that it is divided into.

For a host, nothing shows whether the old order was its own or a neighbour's: 0.9.0 stored only the /24, and a digest with a random text that it did not keep. So a host's diversion that the old order would outlast or overrule gets 409, which names that order's prefix. The operator gives the order for that prefix, or unbans it.

## Test

`ADiversionOfRelease090CanBeRetriedAndReplaced` and `AHostsDiversionThatOneOfRelease090WouldOutlastIsRefusedAndNamesThat` in tests/unit/act/named_orders_test.cpp.
