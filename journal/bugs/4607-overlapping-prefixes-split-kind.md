# 4607. A group that lists a prefix and a part of it lets 1.8 times a limit on a kind pass

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/overlapping_prefixes_split_kind.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give a group the prefixes 10.0.1.0/24 and 10.0.1.128/25, of which only the first is tracked, and `pps` for UDP. Send 0.9 of the limit to each half.

The /24 should be flagged at 18,000 pps against 10,000. It never is, and status says `full`. It showed in 2 of 2 runs.

## Cause

`TargetRules::counted` in src/detector/policy/target_rules.cpp cuts the target at the longest prefix that the rule names, even if the same rule names a wider one. This was read in the code.

## Fix

[An address's terms come from one place](../terms-by-address.md). A target is cut at the widest prefix that its group fills.

## Test

`TargetRanges.AGroupsOwnPrefixesDoNotDivideItsTargets`.

## Cost

None.
