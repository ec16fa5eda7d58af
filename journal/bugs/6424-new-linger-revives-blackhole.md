# 6424. A longer linger brings back a blackhole that a change of response had lifted

Status: fixed

## Found by

The outside check of the actors and clients of release 0.9.1, run by a model.

## How it showed

Its kind is "wrong". A ban that new rules lift needs a new flood to come back (docs/actions.md). No reload turns a diversion into a drop (A26).

A short flood gets a host blackholed. Change its group to a diversion and back, which lifts the ban. Raise `linger_ms` from 30000 to 600000.

Expected no ban. The host was blackholed again, and the list gave it ten minutes. It showed in 2 of 2 runs, and the control passed. Release 0.9.0 passed, in 1 run.

## Cause

Read in the code. Only the wish on the board notes that it has led to a diversion. The entry in `WantedBans` still calls for a drop, and is stated anew once the ended wish is pruned at its old end.

## Fix

The wish keeps what was lifted, and stays on the board for as long as its actor keeps the proof. See [lifts](../replaced/lifted-for-good.md).

## Test

`ChangedRules.ALongerLingerRevivesNoBlackholeThatWasDiverted` failed before the fix. The first case is tests/open/cases/connectors/new_linger_revives_blackhole.py (in commit 869ac3d8).

## Cost

None.
