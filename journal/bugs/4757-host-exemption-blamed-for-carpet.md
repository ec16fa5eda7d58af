# 4757. `status` says that an exempt host with no traffic is over its limit

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/host_exemption_blamed_for_carpet.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `ban_prefixes`. Unban one host. Spread a flood over the other addresses of its /24.

Expected `status` to name the /24 that goes unbanned. It said "10.0.1.7/32 is over its limit", of a host that got no packet. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::exemptions` (bans/orders.cpp) sets `over_limit` for any overlapping wish, and `add_orders` (actor/condition.cpp) names the exemption as the flooded prefix.

## Fix

`over_limit` is only for a flood within the exempt prefix. For a wider one, `status` names the flooded prefix and the exemption that spares it.

## Test

`AnExemptHostIsNotBlamedForAFloodOnItsPrefix` in tests/unit/act/notifications_test.cpp.

## Cost

None.
