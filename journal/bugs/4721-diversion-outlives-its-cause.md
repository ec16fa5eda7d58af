# 4721. After one actor's restart, putting a host on the allow list no longer ends the diversion that it caused

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/diversion_outlives_its_cause.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

With `linger_ms = 600000`, let one host's traffic get its /24 diverted. Restart one actor. Put the host in `allow`.

Expected the diversion to end, as it does without the restart. It was in force 22 s later. It showed in 2 of 2 runs.

## Cause

Read in the code. `WantedBans::verdicts` (proof/wanted_bans.cpp) replaces the victim by the announced prefix, so a stored wish cannot be judged again.

## Fix

A wish names its victim, so any actor sees that it is now allowed. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.AnAllowedVictimLosesItsDiversion` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version.
