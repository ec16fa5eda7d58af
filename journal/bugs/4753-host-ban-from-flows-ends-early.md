# 4753. Under a host limit, a ban from flow records lasts for one interval and not two

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/host_ban_from_flows_ends_early.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Set `host_pps = 1000` and `linger_ms = 15000`. Send a NetFlow record of 15 s at five times the limit.

Expected 30 s, as under a prefix's limit. The ban ended after 19 s (just under 28 s on a loaded host), so one lost record lets the flood in. It showed in 2 of 2 runs.

## Cause

Read in the code. `AttackTracker::enter_proof` (node/attacks/attack_tracker.cpp) ends a host's flood with its alert, which waits for one interval and `hold_ms`.

## Fix

A host's proof has the interval of its counts, and lasts until the next report is due, by the same function as a prefix's.

## Test

`AProofOutlastsItsAlertUntilItsNextReportIsDue` in tests/unit/service/stored_proofs_test.cpp.

## Cost

None.
