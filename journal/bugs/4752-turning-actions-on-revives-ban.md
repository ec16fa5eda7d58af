# 4752. After an actor's restart, turning the actions off and on brings back a ban that could not be unbanned

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/turning_actions_on_revives_ban.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

With `linger_ms = 600000`, let a flood be banned and end. Restart one actor. Apply rules with no actions. Unban the address. Apply the first rules again.

Expected no route, as without the restart. The unban got 404, and the blackhole then returned with no traffic. It showed in 2 of 2 runs.

## Cause

Read in the code. `Plan::for_watching` (bans/plan.cpp) refuses no wish, so `end_forbidden_wishes` leaves those of an earlier run on the board.

## Fix

Rules with no outputs refuse every wish, and the actors go on calling each other until all are ended. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.TurningTheActionsOffEndsThemForGood` in tests/unit/service/stored_proofs_test.cpp.

## Cost

None.
