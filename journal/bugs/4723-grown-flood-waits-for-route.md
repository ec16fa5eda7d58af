# 4723. A flood that starts small and grows is ranked by its first rate, and gets no route

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/grown_flood_waits_for_route.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Leave room for one route. Flood one host at 3,000 pps. Flood another at 1,500 pps, and then at 12,000.

Expected the route to go to the larger flood. The smaller still had it after 22 s. It showed in 2 of 2 runs.

## Cause

Read in the code. `Inquiry::convict` and `WantedBans::enter` set `rate` once, at the proof. `add` (bans/plan.cpp) ranks by it.

## Fix

A flood is ranked by the most that has been proved of it. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.AFloodThatHasGrownGetsTheRoute` in tests/unit/service/stored_proofs_test.cpp.

## Cost

One that shrinks keeps its rank, since its own route may be hiding it.
