# 4729. Diverting an exempt /22 by hand leaves it exempt, so its victims are not banned

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/diversion_by_hand_leaves_exemption.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Run the two commands under "By hand" in docs/responses.md, and then the first again. Flood a host in the /22.

Expected no exemption, and a blackhole for the host. The /22 was still exempt, and the host had no ban after 12 s. Ending that exemption lifts the diversion (4708). It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::ban` (bans/orders.cpp) writes orders only for the four /24s, so the order for the /22 stays.

## Fix

The order is filed under the /22, where it replaces the exemption. It also ends the exemptions of the prefixes that it is divided into. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.ADividedDiversionCancelsTheExemption` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
