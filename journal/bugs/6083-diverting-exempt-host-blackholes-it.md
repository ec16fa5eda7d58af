# 6083. Diverting an exempt host silently ends its exemption, and it is blackholed again

Status: fixed

## Found by

The outside check of the fixes to bans and orders, run by a model.

## How it showed

Its kind is "loss". The promise: An order that cuts an earlier order for its prefix short says so in `warning`.

Let a flood get a host blackholed. Unban it for a day. Divert it to the scrubber, which announces its /24.

Expected only the diversion, or a warning. The host was blackholed again, and the answer had no warning. The other sequence fails too, since the unban then lifts the diversion. The manual does say that a ban by hand cancels the exemption, so only the missing warning breaks a promise.

It showed in 2 of 2 runs, and the control passed. Release 0.9.0 passes. The change that files orders under the typed prefix (a45fc3df) caused it.

## Cause

Read in the code. The diversion now takes the key of the host's exemption. `Coordinator::ban` calls `what_it_replaced` only if the old order is a ban.

## Test

`tests/open/cases/orders/diverting_exempt_host_blackholes_it.py`.

## Fix

The answer says that the host's exemption has ended.

## Test

`NamedOrders.AWidenedDiversionEndsTheExemptionsOfItsRouteAndItsHost` in tests/unit/act/named_orders_test.cpp.

## Cost

To divert a host and keep its exemption, name the announced prefix.
