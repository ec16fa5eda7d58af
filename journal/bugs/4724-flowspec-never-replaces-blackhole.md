# 4724. A victim stays blackholed after its group is changed to `response = "flowspec"`

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/flowspec_never_replaces_blackhole.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Let a victim be blackholed, with `linger_ms = 5000`. While the inputs still see the flood, apply `response = "flowspec"`.

Expected a Flowspec rule in place of the blackhole. After 25 s there was still only the blackhole. A change to a diversion takes effect at once. It showed in 2 of 2 runs.

## Cause

Read in the code. `Inquiry::set_terms` proves the flood anew and chooses a filter. `joined_filters` in `WantedBans::enter` and `Coordinator::wish_for` then discards it, since an empty list means a blackhole, whatever caused that.

## Fix

A proof says whether filters were looked for. One that had no such search gives way to one that has filters. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.AFilterReplacesABlackholeOnceTheRulesWantOne` in tests/unit/service/stored_proofs_test.cpp.

## Cost

The board has a new version.
