# 4713. A ban by hand for 2 s brings back an automatic ban that was lifted, for the rest of its linger

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/timed_ban_revives_lifted_ban.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

With `linger_ms = 600000`, let a flood be banned and end. Unban the address. Run `ban --for 2s`. Send no traffic.

Expected no route after 2 s. After 25 s the address was still blackholed, "by an alert", with an end ten minutes away. It showed in 2 of 2 runs.

## Cause

Read in the code. An unban does not end the wishes. It only hides them while its order is on the board (`ExemptionEnds::voids`, bans/plan.cpp). The ban by hand replaces that order, so they count again.

## Fix

A ban that replaces an exemption remembers when that ended, and the plan voids older proofs by it. When the ban goes, the ended exemption takes its place again. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.ATimedBanBringsNoLiftedBanBack` in tests/unit/act/named_orders_test.cpp.

## Cost

The orders have a new version.
