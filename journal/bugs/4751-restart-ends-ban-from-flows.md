# 4751. Restarting the actors in turn lifts a ban from flow records before the next record is due

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/restart_ends_ban_from_flows.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Set `linger_ms = 10000`. Send a NetFlow record of 25 s at five times the limit. Restart the actors one after the other.

Expected the ban to last 50 s, as it does without the restart. It ended after 13 s and 20 s. It showed in 2 of 2 runs.

## Cause

Read in the code. The wait for the next record is only in the inquiry (`Evidence::has_calmed`). The stored wish ends at the linger (`WantedBans::verdicts`).

## Fix

A wish holds the time by which its next report is due, and lasts until then. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.ARestartLiftsNoBanBeforeTheNextReportIsDue` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version.
