# 4750. Under a host limit, a burst of 0.1 s bans an address again on the flood from before its unban

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/tiny_burst_rebans_after_unban.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `host_pps = 300` and `confirm_ms = 30000`. Let a flood be banned and end. Unban it for 2 s. Three seconds after that has run out, send 100 packets.

Expected no ban for 100 packets where 9,000 are allowed, as under a prefix's limit. It was blackholed. It showed in 2 of 2 runs.

## Cause

Read in the code. `AlertBook::take_proof` (alerts/alert_book.cpp) moves `proof.from` up to the start of the new alert, although the meter's window holds the old flood.

## Fix

A proof's start is moved up to its alert's only if the alert's peak, over its length, could have passed the allowance. Otherwise it keeps the start of the meter's window, which the exemption voids.

## Test

`AHostsProofIsDatedFromAllTheTrafficThatItRestsOn` in tests/unit/detect/alert_book_test.cpp.

## Cost

The peak is an upper bound, so a long and very uneven burst can still pass for a flood of its own.
