# 5024. During a stream of bans by hand, a flood's ban script does not run, and nothing reports it

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/many_orders_hold_up_flood_script.py`.
Its kind is "hang", and it needs plain use.

## How it showed

The script only appends a line. 64 clients ban addresses by hand. After 20 s, a higher address gets five times its limit for 25 s.

Its script runs within seconds, or the delay is reported. The flood was flagged, but its script had not run after 25 s, in 2 of 2 runs on a busy host. Only about 700 scripts ran in 45 s. None of 83 looks at the actors' status named a script.

## Cause

Partly a guess. The scripts starve as the lines do in 5023. `Coordinator::scripts` (bans/notifications.cpp) takes what is owed in order of prefix, so a flood waits behind all lower addresses.

## Fix

Scripts for floods go before those for orders, and older bans before newer. The changes for bug 5023 keep the scripts from starving.

## Test

`AFloodsScriptGoesBeforeThoseOfOrders` in tests/unit/act/notifications_test.cpp.

## Cost

None.
