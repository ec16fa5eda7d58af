# 4703. A group with `flowspec` has its whole /24 blackholed, because `[detect]` has a `host_pps`

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/carpet_blackholed_in_place_of_filter.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give a group `pps = 1000`, `flowspec = true` and `ban_prefixes = true`. Put `host_pps = 800` in `[detect]`. Spread 4,000 pps of NTP over the /24, which is 16 pps for each host.

Expected a rule for UDP from port 123. The router got a blackhole for the /24, and no rule. It showed in 2 of 2 runs.

## Cause

Read in the code. The wish has the right filter, but does not name its rule. `BanRules::target_has_filters` (proof/wanted_bans.cpp) guesses the rule from the figures, and takes the host limit although a /24 is no host. That rule has no `flowspec`, so `add` (bans/plan.cpp) turns the wish into a blackhole.

## Fix

[An address's terms come from one place](../terms-by-address.md). The plan asks whether the prefix's addresses get filters, and guesses no rule.

## Test

`BanRules.FiltersGoByTheAddressWhicheverLimitWasPassed`.

## Cost

A group's `flowspec` now holds for all its addresses, under whichever limit.
