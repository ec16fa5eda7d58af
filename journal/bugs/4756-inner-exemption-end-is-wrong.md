# 4756. `exempt_until` is wrong for an address inside a wider exemption

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/inner_exemption_end_is_wrong.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Unban a /24. Ban a host in it by hand, and unban that for 2 s. Flood the host 3 s later.

Expected a ban, or an answer with the true end or a warning. The answer gave 2 s, and the flood was not banned. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::exempt` (bans/orders.cpp) answers from its own order, while `ExemptionEnds::of` takes the last end of all that overlap. `shortfall` warns only of wider bans.

## Fix

`exempt_until` is the last end among the exemptions that hold the prefix, and a warning says when that is a wider one's.

## Test

`NamedOrders.AnUnbanTellsOfTheWiderExemptionThatOutlastsIt` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
