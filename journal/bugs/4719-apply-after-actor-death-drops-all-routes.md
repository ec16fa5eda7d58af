# 4719. With a long `takeover_ms`, a change of prefixes just after one actor dies withdraws every route

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/apply_after_actor_death_drops_all_routes.py`.
Its kind is "hang", and it needs one fault.

## How it showed

Set `takeover_ms = 40000`. Ban an address. Kill one of the three actors, and run `prefixes add` for any prefix.

Expected the route to stay. The router lost it after 15 s, although two actors and their ExaBGPs were well, and `/v1/bans` gave 503. It showed in 2 of 2 runs.

## Cause

Read in the code. `Crew::set_rules` (bans/crew.cpp) counts the dead actor as dissenting until `takeover_ms` has passed. It never sends what it upholds, so `Coordinator::may_act` is false, and `keep_routes` renews nothing. An `apply` changes the digest in the same way. With a shorter setting, no ban or order is acted on for that long.

## Fix

An actor that has been silent for 2 s no longer counts as dissenting, however long `takeover_ms` is.

## Test

`NewRulesDoNotWaitOutTheTakeoverOfADeadActor` in tests/unit/act/coordinator_test.cpp.

## Cost

With a long `takeover_ms`, a silent actor's stricter rules hold bans back for only 2 s.
