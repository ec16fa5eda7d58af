# 4720. Raising a limit lifts the blackholes that it caused, but not the diversions

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/raised_limit_keeps_diversion.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

With `linger_ms = 600000`, let 2,500 pps get one /24 diverted by `response` and one by `on_sum`, under limits of 1,000. Apply limits of 100,000.

Expected both diversions to end, as a blackhole does. Both were in force 22 s later. It showed in 2 of 2 runs.

## Cause

Read in the code. For a diversion, `is_proved` in `rules_of` (actor/actor.cpp) asks only `Groups::choose`, and never holds the proof against the limits.

## Fix

A diversion's proof is held against the present limits like any other. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.RaisedLimitsEndDiversionsForGood` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version.
