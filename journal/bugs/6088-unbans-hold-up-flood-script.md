# 6088. A flood's ban script waits for the unban scripts of all lifted bans by hand

Status: fixed

## Found by

The outside check of the fixes to bans and orders, run by a model.

## How it showed

Its kind is "promise". The promise: Scripts for floods go before those for bans by hand.

Ban 160 addresses by hand, with a script whose unban takes a second. Run `unban --all`. Flood another host.

Expected the flood's script to run next. It ran after 152 others, 20 s after its ban was listed.

It showed in 2 of 2 runs, and the control passed. Release 0.9.0 does the same. The fix of 5024 does not cover it.

## Cause

Read in the code. `Coordinator::scripts` sorts by `by_hand` and `banned_since`. `unban_notice` sets neither, so every unban goes first.

## Test

`tests/open/cases/orders/unbans_hold_up_flood_script.py`.

## Fix

A flood's ban script goes before unban scripts too.

## Test

`AFloodsScriptGoesBeforeThoseOfOrders` in tests/unit/act/notifications_test.cpp.

## Cost

An unban script waits for the scripts of new floods.
