# 6421. Restarting one actor blackholes a host again, after a shorter linger had ended its ban

Status: fixed

## Found by

The outside check of the actors and clients of release 0.9.1, run by a model.

## How it showed

Its kind is "wrong". A ban that new rules lift needs a new flood to come back (docs/actions.md).

With `linger_ms = 600000`, a short flood gets a host banned. Apply 10000, and wait for the ban to end. Put the old value back. Restart one of three actors.

Expected no ban. The router got the blackhole again, and the list gave it the rest of the ten minutes. It showed in 2 of 2 runs, and the control passed. Release 0.9.0 has it too, in 1 run.

## Cause

Read in the code. `Coordinator::restore` leaves out lapsed records before it merges them. The file's later records have lapsed, so the first one, with its long end, stands. The other actors have pruned the record that would overrule it.

## Fix

A start merges all of the file before it drops what has lapsed, and the time at which a wish lapses never moves back. See [lifts](../replaced/lifted-for-good.md).

## Test

`ChangedRules.ARestartRevivesNoBanThatAShorterLingerEnded` failed before the fix. The first case is tests/open/cases/connectors/restart_revives_expired_ban.py (in commit 869ac3d8).

## Cost

An ended wish is kept until its longest end.
