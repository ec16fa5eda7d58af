# 4741. A /24 whose customers all chose a diversion is blackholed

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/spread_ban_ignores_nested_response.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `ban_prefixes`. Give each half of a tracked /24 a group with `response = "scrub"`. Spread a flood over the /24.

Expected the diversion, as when one group names the /24. The /24 got the discard next hop. It showed in 2 of 2 runs.

## Cause

Read in the code. `response_for` (proof/wanted_bans.cpp) looks only for a group around the banned prefix. Unlike `alert_only`, a response inside it is never asked.

## Fix

[An address's terms come from one place](../terms-by-address.md). `BanRules::measures_for` divides a victim into the fewest prefixes that each have one response.

## Test

`BanRules.EachPartOfAWideVictimGetsItsOwnResponse`.

## Cost

A divided ban takes more routes.
