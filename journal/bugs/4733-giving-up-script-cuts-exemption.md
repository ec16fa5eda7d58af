# 4733. Giving up a failing unban script cuts an exemption of 30 days to ten minutes

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/giving_up_script_cuts_exemption.py`.
Its kind is "loss", and it needs one fault.

## How it showed

Run `unban --for 720h` with a script whose unban fails. Run a plain `unban`, as `status` and the manual advise.

Expected the exemption to keep its end. It had 0.17 h left. It showed in 2 of 2 runs.

## Cause

Read in the code. The `keeps_failing` branch of `Coordinator::unban` (bans/orders.cpp) writes a new exemption with the default time.

## Fix

An unban with no time keeps the end of an exemption that lasts longer than its own would. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.APlainUnbanShortensNoExemption` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
