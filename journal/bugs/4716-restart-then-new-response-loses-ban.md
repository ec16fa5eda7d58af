# 4716. After the actors have been restarted, a change of response lifts the bans in force

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/restart_then_new_response_loses_ban.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Let two victims be banned, with floods that are then hidden. Restart the actors in turn. Apply rules that take one group from the blackhole to a diversion, and the other from one diversion to another.

Expected both /24s to be diverted, as they are without the restart. Both bans vanished, with nine minutes of their linger left. It showed in 2 of 2 runs.

## Cause

Read in the code. Only `WantedBans::apply_rules` can convert a ban, and its entries are in memory alone. The stored wishes are refused by `BanRules::upholds` and `Groups::choose`, and `end_forbidden_wishes` (bans/coordinator.cpp) ends them. New actors have no entries either.

## Fix

The plan derives the response from the stored victim and the present rules, whichever run proved the flood. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.NewRulesTurnABlackholeIntoADiversionButNeverTheReverse` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version.
