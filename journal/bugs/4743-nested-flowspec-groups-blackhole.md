# 4743. A victim is blackholed although both of its groups ask for Flowspec

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/nested_flowspec_groups_blackhole.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give a /22 `response = "flowspec"`. Give a /24 in it `host_mbps = 5000` and `flowspec = true`. Flood a host there over the default `pps`.

Expected a rule, which it gets when `flowspec = true` is left out. It was blackholed. It showed in 2 of 2 runs.

## Cause

Read in the code. `read_choice_of_responses` (config/response_fields.cpp) lets the inner `flowspec` hide the outer response by address. `wants_filters` (proof/wanted_bans.cpp) then reads `flowspec` by the name of the rule that was passed, which is `default`.

## Fix

[An address's terms come from one place](../terms-by-address.md). `flowspec = true` is the same as `response = "flowspec"`.

## Test

`BanRules.FiltersGoByTheAddressWhicheverLimitWasPassed`.

## Cost

A group's `flowspec` now holds for all its addresses, under whichever limit.
