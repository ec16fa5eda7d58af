# 4715. A lifted ban comes back as a diversion of the /24 when the group gets a new response

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/new_response_revives_lifted_ban.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

With `linger_ms = 600000`, let a flood be blackholed and end. Unban the address. With no traffic, apply `response = "scrub"` to its group.

Expected no route. The /24 was diverted on the proof from before the unban. It showed in 2 of 2 runs.

## Cause

Read in the code. `WantedBans` keeps the entry of a lifted ban, and `apply_rules` makes a new verdict of it. That names only the /24, so `ExemptionEnds::of` cannot see that its victim is exempt.

## Fix

A wish names its victim, and one that an exemption voided as a drop is void under any response. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.ALiftedBanDoesNotReturnAsADiversion` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version.
