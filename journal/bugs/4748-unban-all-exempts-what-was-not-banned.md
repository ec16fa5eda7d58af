# 4748. `unban --all` exempts addresses that were not banned, so their floods get through

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/unban_all_exempts_what_was_not_banned.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Let a limit that is too low get a host banned. Raise the limit, which lifts the ban. Run `unban --all`. Flood the host at four times the new limit.

Expected no exemption, and a ban. The host was exempt, and the router got no route. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::unban_all` (bans/orders.cpp) takes `plan_.called_for`, which also has the wishes that the rules refuse.

## Fix

Only the bans in force get the exemption. What is out of force gets one of no length, which keeps it from coming back and lets a new flood be banned.

## Test

`NamedOrders.AnUnbanOfAllExemptsNothingThatTheRulesHaveLifted` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
