# 6082. Diverting a host leaves its /24 exempt, so floods there are not banned

Status: fixed

## Found by

The outside check of the fixes to bans and orders, run by a model.

## How it showed

Its kind is "wrong". The promise: A ban by hand cancels the exemption, and victims inside a diversion get their own bans.

Divert 10.0.1.7, which announces its /24. Unban that /24, as the page's button does. Divert 10.0.1.7 again. Flood 10.0.1.9 at four times the limit.

Expected a blackhole for 10.0.1.9. It got none, while a flood in another /24 did. The /24 was both diverted and exempt, and the answer had no warning. In that state `unban --for 2h` of the /24 lifts nothing, and prints that it "is no longer banned, but" the host's ban stands. This is 4729 for a widened order.

It showed in 2 of 2 runs, and the control passed. Release 0.9.0 passes. The change that files orders under the typed prefix (a45fc3df) caused it.

## Cause

Read in the code. `Coordinator::ban` ends the exemption of a part only if `prefix.contains(part)`, which is false for a widened order.

## Test

`tests/open/cases/orders/host_diversion_leaves_prefix_exempt.py`.

## Fix

A diversion ends the exemption of each prefix that it announces, whether that is wider or narrower.

## Test

`NamedOrders.AWidenedDiversionEndsTheExemptionsOfItsRouteAndItsHost` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
