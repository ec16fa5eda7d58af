# 4734. A longer `linger_ms` prolongs a ban only if its actor has not been restarted

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/restart_changes_length_of_ban.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Let a victim be banned with `linger_ms = 30000`. Restart the actor. Apply `linger_ms = 3600000`.

Expected the ban to last an hour, as it does without the restart. It ended after about 30 s. It showed in 2 of 2 runs.

## Cause

Read in the code. `WantedBans::linger_end` uses the new rules, while `Coordinator::end_of` (bans/coordinator.cpp) never goes past the stored `until`.

## Fix

Under agreed rules, the leader prolongs the wishes of runs that are gone to the present linger. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.ABanLastsForThePresentLingerFromItsFloodsLastSecond` in tests/unit/service/stored_proofs_test.cpp.

## Cost

None.
