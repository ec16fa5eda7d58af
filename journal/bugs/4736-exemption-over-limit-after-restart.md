# 4736. After an actor's restart, an exempt address is said to be over its limit long after its flood

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/exemption_over_limit_after_restart.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

With `linger_ms = 600000`, flood an exempt address. Restart one actor as the flood ends.

Expected `over_limit` to be false 20 s after the last packet. It was true. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::exemptions` (bans/orders.cpp) trusts `lingers` if the wish's actor is alive, but a new run never sets that flag in the wishes of an earlier one.

## Fix

A wish names its run, and counts as current only while that run lives. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.AnExemptAddressIsNotOverItsLimitOnTheWordOfAnEarlierRun` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version.
