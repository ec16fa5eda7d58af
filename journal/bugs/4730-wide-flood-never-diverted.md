# 4730. A spread flood is not diverted if its prefix is wider than `shortest_v4`, or holds an allowed address

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/wide_flood_never_diverted.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Give a group `ban_prefixes` and a response that diverts. Spread one flood over a tracked /22, and one over a /24 that has an allowed host.

Expected five diverted /24s. There was no route after 15 s. It showed in 2 of 2 runs.

## Cause

Read in the code. `WantedBans::apply_rules` first calls `BanRules::refusal_of` (proof/wanted_bans.cpp), which applies the rules for a drop. `divert` then returns at once.

## Fix

[An address's terms come from one place](../terms-by-address.md). The rules for a drop are applied only to the parts that are dropped.

## Test

`BanRules.ADiversionMayBeWideAndCoverAllowedAddresses`.

## Cost

None.
