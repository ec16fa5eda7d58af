# 6427. An actor that was cut off brings back a ban that the others had ended

Status: fixed

## Found by

The outside check of the actors and clients of release 0.9.1, run by a model.

## How it showed

Its kind is "wrong". A ban that new rules lift needs a new flood to come back (docs/actions.md).

Cut one of three actors off as a flood ends. Apply a higher limit, which lifts the ban, and then the old one. Heal the cut.

Expected no ban. The router had the blackhole again 12 s after the cut healed. It showed in 2 of 2 runs, and the control passed.

## Cause

Read in the code. The cut-off actor rewrites its wish when it begins to linger, with a stamp from its clock. `end_forbidden_wishes` ends a wish with its old stamp plus one, so the rewrite wins.

## Fix

Copies of a wish join what was lifted, whatever their stamps. See [lifts](../replaced/lifted-for-good.md).

## Test

`ChangedRules.AnActorThatWasCutOffRevivesNoBan` failed before the fix. The first case is tests/open/cases/connectors/cut_off_actor_revives_lifted_ban.py (in commit 869ac3d8).

## Cost

None.
