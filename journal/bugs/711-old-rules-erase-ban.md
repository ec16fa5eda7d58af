# 711. An actor with old rules erases a confirmed ban

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

An actor returned with old files, led, and lifted for good a ban that only those files forbade.

## Cause

The leader turned its own veto into an unban. It later waited for the actors that were alive to agree, which still let a lone actor do it.

## Fix

A veto only suspends a ban, which `status` reports. It is lifted once every configured actor answers with the same rules. A ban that is known only
from the backup is lifted only if earlier rules of this run allowed it.

## Test

`RulesThatNotEveryActorHasOnlySuspendABan` in `tests/unit/act/orders_test.cpp`. The finder's script passes, as it did just before this change.

## Cost

While an actor is down, a forbidden ban returns if the rules allow it again.
