# 4747. With a `host_pps`, a published flood on a tracked address is never banned

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/published_flood_unbanned_with_host_limit.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `pps = 1000` and `host_pps = 2000`. Publish 50,000 pps, with times, for a tracked /32 for 10 s.

Expected a ban, since that passes both limits. It was flagged and not banned, and `status` did not name it. It showed in 2 of 2 runs.

## Cause

Read in the code. Only packets reach `TargetCounter`, so the host limit never sees published counts. `WantedBans::enter` (proof/wanted_bans.cpp) still drops the prefix's proof, because the host has a limit of its own.

## Fix

[An address's terms come from one place](../terms-by-address.md). A host's own figure replaces its prefix's before the proof, so published counts are held to it. They still need the prefix's alert, since limits for hosts do not see them (4612).

## Test

`OwnTerms.CountsWithNoPacketsAreHeldToTheHostsOwnLimit`.

## Cost

None.
