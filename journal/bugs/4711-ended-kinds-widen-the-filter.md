# 4711. An attack that changes its port five times gets all UDP to the victim discarded

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/ended_kinds_widen_the_filter.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `flowspec` and `linger_ms = 4000`. Flood one host from ports 19, 123, 389, 1900 and 11211 in turn, for 6 s each.

Expected a rule for port 11211, since the others had ended longer than `linger_ms` before. The router had one rule for all UDP. It showed in 2 of 2 runs.

## Cause

Read in the code. A filter has no end of its own. `joined_filters` (policy/traffic_kind.cpp) only grows while the ban lasts, and gives way to the protocol at five.

## Fix

Each filter has the time at which its kind last carried a tenth of the limit. It goes once the flood has lasted for `linger_ms` without it. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.KindsThatEndedALingerAgoWidenNoRule` in tests/unit/service/stored_proofs_test.cpp. Also `ARuleGoesOnceTheFloodHasLastedForALingerWithoutItsKind` in tests/unit/service/inquiry_test.cpp.

## Cost

The board has a new version.
