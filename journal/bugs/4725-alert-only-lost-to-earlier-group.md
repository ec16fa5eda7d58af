# 4725. A member of an `alert_only` group is blackholed, if an earlier group has the same prefix

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/alert_only_lost_to_earlier_group.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give a customer's group `alert_only = false`. Further down, list the same /24 in a group with `alert_only = true`. Flood one host.

Expected no ban, or a refusal of the rules as for two limits or two responses. `check` passed, and the host was blackholed. In the other order it is not. It showed in 2 of 2 runs.

## Cause

Read in the code. `Policy::validate` (policy/policy.cpp) looks for such clashes only in limits and responses. `Groups::Groups` keeps the first group for `alert_only`, `ban_prefixes` and `hold_ms`.

## Fix

[An address's terms come from one place](../terms-by-address.md). Of two groups with one prefix, the one that bans less decides, in either order. Refusing such rules would have stopped nodes that had stored them.

## Test

`BanRules.OfTwoGroupsWithOnePrefixTheMilderDecides`.

## Cost

None.
