# 6428. With one of two actors dead, a ban that a higher limit lifted comes back with the old limit

Status: fixed

## Found by

The outside check of the actors and clients of release 0.9.1, run by a model.

## How it showed

Its kind is "wrong". A ban that new rules lift needs a new flood to come back (docs/actions.md).

A short flood gets a host banned. Kill one of two actors. Apply a higher limit, which lifts the ban, and put the old one back 10 s later.

Expected no ban. The router got the blackhole again. It showed in 2 of 2 runs, and the control passed. Release 0.9.0 has it too, in 1 run.

## Cause

Read in the code. `end_forbidden_wishes` needs more than half of the actors, so the dead actor's wish stays on while its route is withdrawn. The manual does not name that condition.

## Fix

An actor that hears too few others also lifts for good, if its rules have changed during its run and it cannot have missed later ones. See [lifts](../replaced/lifted-for-good.md).

## Test

`ChangedRules.OneOfTwoActorsLiftsABanForGood` failed before the fix. The first case is tests/open/cases/connectors/dead_actor_revives_lifted_ban.py (in commit 869ac3d8).

## Cost

A lone actor that is reloaded with old rules ends the lingering bans that those forbid. One that starts on them does not.
