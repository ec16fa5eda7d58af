# 4708. Ending an exemption lifts the diversions by hand inside it

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/ending_exemption_lifts_diversion.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Divert a /22 and unban it, so that it is exempt. Divert one /24 in it by hand. Press End on the exemption, which asks "Let alerts ban ... again?", or run `unban --for 0` as `status` advises.

Expected only the exemption to end. The confirmed diversion was withdrawn, and the answer had no warning. It showed in 2 of 2 runs.

## Cause

Read in the code. There is no order that only changes an exemption. `exemptionRow` (node/page/page.js) sends an unban with `for_ms: 0`, and `Coordinator::unban` (bans/orders.cpp) lifts `parts_by_hand`. By the same path, End on a row that is out of date lifts a ban that has taken the exemption's place.

## Fix

On an exempt prefix, an unban with a time only moves the end. The End button also sends `"exempt": true`, so a row that is out of date gets 404. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.EndingAnExemptionLiftsNoBan` in tests/unit/act/named_orders_test.cpp.

## Cost

To lift the diversions inside an exempt prefix, leave `--for` out. The answer names a ban that stands.
