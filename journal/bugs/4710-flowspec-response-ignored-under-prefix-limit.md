# 4710. A group with `response = "flowspec"` is blackholed when the flood passes its prefix's limit

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/flowspec_response_ignored_under_prefix_limit.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give a group a /28 of a tracked /24, `response = "flowspec"` and a host limit on SYNs. Flood one of its hosts with NTP, over the /24's `pps`.

Expected a Flowspec rule. The host was blackholed. It showed in 2 of 2 runs.

## Cause

Read in the code. `compile` (policy/policy.cpp) lets such a group name part of a prefix if it has any limit for targets. `BanRules::terms_for(tracked)` then asks `wants_filters` about the /24, and not about the victim.

## Fix

[An address's terms come from one place](../terms-by-address.md). Each victim's own group says whether filters are chosen for it. So a group with `response = "flowspec"` may now name any part of a tracked prefix.

## Test

`OwnTerms.AGroupInsideATrackedPrefixGetsItsFilters`.

## Cost

None.
