# 6085. A new `announce_length` diverts prefixes again that were unbanned

Status: fixed

## Found by

The outside check of the fixes to bans and orders, run by a model.

## How it showed

Its kind is "loss". The promise: A confirmed order stands until a later one.

Divert 10.0.4.0/22 as four /24s. Unban the first two. Apply `announce_length_v4 = 23`.

Expected no route for those two. The router got 10.0.4.0/23, although all of it had been unbanned.

It showed in 2 of 2 runs, and the control passed. Release 0.9.0 passes. The change that files orders under the typed prefix (a45fc3df) caused it.

## Cause

Read in the code. `parts_of` in bans/plan.cpp leaves a part out only if one lifted prefix holds all of it.

## Test

`tests/open/cases/orders/new_length_revives_lifted_parts.py`.

## Fix

An order keeps its old length if a prefix of the new one would cover a lifted part.

## Test

`NamedOrders.NoNewLengthCoversALiftedPart` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
