# 6081. An earlier order at a cut-off actor undoes a later, confirmed unban

Status: fixed

## Found by

The outside check of the fixes to bans and orders, run by a model.

## How it showed

Its kind is "loss". The promise: A confirmed order stands until a later one, and of opposite orders the later stands.

Divert a /22 and a host, with a response that announces /24s. Cut one actor off, and prolong both orders there, which gives 504. Three seconds later, unban one /24 of the /22 and the host's /24 at the other actors, which gives 200. Heal the cut.

Expected both /24s to stay lifted. Both were listed again, and the router had their routes.

It showed in 2 of 2 runs, and the control passed. Release 0.9.0 passes. The change that files orders under the typed prefix (a45fc3df) caused it.

## Cause

Read in the code. The unban and the diversion now have different keys, so `OrderSet::survivor` never compares their stamps. `lift_part` marks only the copy that the actor knows, and the prolonged order replaces that copy.

## Test

`tests/open/cases/orders/earlier_order_undoes_unban_of_part.py`.

## Fix

Each merge applies every unban to the earlier diversions that announce something within its prefix. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.AnUnbanOutlastsAnEarlierDiversionAtAnActorThatWasCutOff` in tests/unit/act/named_orders_test.cpp.

## Cost

An unconfirmed order that turns up only after the unban's record has gone, which is a linger and a minute after the exemption's end, still takes effect.

## Since bans are leases

An unban's record is now kept for ten minutes longer, as long as any lease that it could void, so the cost above begins that much later.
