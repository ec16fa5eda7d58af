# 75. An actor that returns with old rules bans by them

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

An actor that missed a reload banned by the old limit, and kept a route on an allowed address. `status` said that nothing was wrong.

## Cause

Each actor planned from the shared board and its own rules, and the others followed its wishes.

## Fix

A wish carries the allowance that it passed. While actors' rules differ, only the bans that all uphold are carried out, and `status` names the host. See [actors-that-disagree](../actors-that-disagree.md).

## Test

- `test_an_actor_with_old_rules_bans_nothing_that_the_others_forbid` in `tests/cluster/test_orders.py`
- `Coordinator.ActorsThatReturnWithOldRulesBanOnlyWhatTheOthersUphold` in `tests/unit/act/coordinator_test.cpp`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. Both scripts passed.

## Cost

An actor with a higher old limit holds bans back until it is reloaded.
