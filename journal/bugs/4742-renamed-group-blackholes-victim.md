# 4742. Renaming a group turns its victims' Flowspec rules into blackholes

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/renamed_group_blackholes_victim.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Let a victim in a group with `flowspec = true` get its rule. Change only the group's name, and apply.

Expected the rule to stay. The router got a blackhole in its place. It showed in 2 of 2 runs.

## Cause

Read in the code. `WantedBans::apply_rules` (proof/wanted_bans.cpp) looks `flowspec` up by the name in the old alert, finds no such group, and clears the filters.

## Fix

[An address's terms come from one place](../terms-by-address.md). A group's `flowspec` is read as its response, and nothing is looked up by a rule's name.

## Test

`BanRules.RandomGroupsGiveEachAddressWhatTheManualSays`, which names each set of groups twice.

## Cost

A group's `flowspec` now holds for all its addresses, under whichever limit.
