# 4732. An `on_sum` diversion withdraws the Flowspec rule of a /24 whose flood goes on

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/sum_diversion_removes_victims_filter.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Add `ban_prefixes` to the group in docs/responses.md. Spread NTP over one /24 until it has its rule. Raise the flood over the sum's limit.

Expected the rule beside the four diversions. The rule was withdrawn. It showed in 2 of 2 runs.

## Cause

Read in the code. `WantedBans::verdicts` (proof/wanted_bans.cpp) gives a prefix one verdict, and prefers the diversion. The plan could hold both.

## Fix

The sum and the victim have a proof each, and the plan holds the routes of both. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.ARenamedGroupKeepsTheDiversionOfItsSumBesideItsFilters` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version.
