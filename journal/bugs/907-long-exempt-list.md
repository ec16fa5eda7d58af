# 907. A long group or allow list stalls the actors

Status: fixed

## Found by

The outside check of stress, run by a model.

## How it showed

With 100,000 prefixes or more in an `alert_only` group, a flood at thousands of other addresses made every route go, and orders were
refused.

## Cause

Each ban was checked by a scan of every list, on every plan. A slow step then unsettled the actor, which made the next step as slow.

## Fix

`Groups` indexes each setting by prefix when the rules are loaded, and the allow list is a sorted set, so a check takes a few searches. What
a slow step does to an actor is changed in the coordinator.

## Test

`Policies.CheckingEveryBanAgainstLongLists...` and `PrefixSearch.AgreesWithAScan`.

## Cost

The index takes about 64 bytes for each prefix and setting.
