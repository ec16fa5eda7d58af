# 4618. A group's `host_v6_length` is ignored for the limits on kinds in `[detect]`

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/group_v6_length_skips_kinds.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give a group `host_v6_length = 64`, and put `host_pps` for UDP in a `[[detect.limit]]`. Spread five times the limit over 50 addresses of one /64.

The /64 should be flagged, as it is with the length in `[detect]`. It never is. It showed in 2 of 2 runs.

## Cause

`read_limits` in src/detector/config/target_fields.cpp stores the length in each rule of its own section, and not by address. This was read in the code.

## Fix

[An address's terms come from one place](../terms-by-address.md). A length that a group names holds for the limits on kinds of wider groups and of `[detect]`.

## Test

`TargetRanges.AGroupsLengthOfHostsHoldsForWiderLimitsOnKinds`.

## Cost

None.
