# 4760. Raising `confirm_ms` lifts the ban of a flood that passes the new setting too

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/longer_confirm_lifts_proved_ban.py`.
Its kind is "loss", and it needs plain use.

## How it showed

With `linger_ms = 600000`, send a host three times its limit for 12 s. Raise `confirm_ms` from 1000 to 5000.

Expected the ban to stay, as the same flood is banned under 5000. It was lifted at once. It showed in 3 of 3 runs.

## Cause

Read in the code. A wish keeps only the most that passed in one old period. `passes` (proof/wanted_bans.cpp) spreads that over the new one.

## Fix

A proof holds its flood's whole traffic as a time at the limit, and passes any `confirm_ms` up to that. See [stored proofs](../replaced/stored-proofs.md).

## Test

`OtherRulesJudgeABanByTheTrafficThatWasProved` in tests/unit/service/inquiry_test.cpp.

## Cost

The board has a new version.
