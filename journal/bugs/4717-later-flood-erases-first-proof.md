# 4717. Raising one limit lifts a ban that another, unchanged limit had proved

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/later_flood_erases_first_proof.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Give hosts a limit on NTP and one on SYNs, with `linger_ms = 600000`. Flood a host with NTP, and then with SYNs. Raise the limit on SYNs.

Expected the ban for the NTP flood to stay, as it does when the floods come in the other order. It was lifted at once. It showed in 2 of 2 runs.

## Cause

Read in the code. A prefix has one verdict with one `passed` and `proved`. `WantedBans::enter` (proof/wanted_bans.cpp) overwrites them, and `join_other_flood` keeps nothing of a second proof.

## Fix

A victim keeps a proof for each limit that it has passed, and for an earlier flood that was larger. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.ALaterFloodErasesNoEarlierProof` in tests/unit/service/stored_proofs_test.cpp.

## Cost

Up to eight records for a victim at each actor.
