# 4722. After an actor dies, floods that have ended keep their routes, and a current flood gets none

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/dead_actors_ended_flood_keeps_the_route.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Use up `max_announcements`. Kill one actor during a flood, and end the flood. Start a smaller flood on another address.

Expected the route to go to the current flood. It had none after 25 s, and would wait for the whole linger. It showed in 2 of 2 runs.

## Cause

Read in the code. `lingers` is a stored flag that only the wish's own actor sets. `add` (bans/plan.cpp) needs it in every wish, and `end_old_wishes` sets it only once the wish is over.

## Fix

The leader marks the wishes of runs that are gone as lingering. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.AFloodThatOnlyADeadActorTookForCurrentGivesUpItsRoute` in tests/unit/service/stored_proofs_test.cpp.

## Cost

None.
