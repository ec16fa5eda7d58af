# 4763. While two witnesses are down, a plain `unban` cuts an exemption of 30 days to ten minutes

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/unban_without_witnesses_cuts_exemption.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Run `unban --for 720h`. Kill two witnesses. Send a plain unban for the same address. Start the witnesses.

Expected the exemption to keep its end, as when the witnesses are up and the unban gets 404. It had 0.17 h left. It showed in 2 of 2 runs.

## Cause

Read in the code. Without `knows_all`, `Coordinator::unban` (bans/orders.cpp) writes a new exemption with the default time, over the one that it has.

## Fix

An unban with no time keeps the end of an exemption that lasts longer than its own would. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.APlainUnbanShortensNoExemption` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
