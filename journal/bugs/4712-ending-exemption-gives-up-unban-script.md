# 4712. Ending an exemption silently gives up a failing unban script, so the customer stays blocked

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/ending_exemption_gives_up_unban_script.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Let the script fail for a few seconds. Unban an address. Press End on its exemption, or move the end with `--for`. Let the script work again.

Expected a retry, or the warning that a plain second `unban` gives. The script was never run again, its block stayed, and the answer had no warning. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::script_ended` (bans/notifications.cpp) takes any newer unban order for the order to give up. `Coordinator::unban` returns from its first branch, before the warning is set.

## Fix

An exemption whose end is moved keeps the stamp of its unban, and only a newer unban gives a script up. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.EndingAnExemptionGivesUpNoScript` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
