# 1473. A flood from a new sFlow sender with no uptime passes for one that was unbanned

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

In the sender's first 30 s, while a neighbour's alert ran, a flood began 4 s after an unban of its address. It was not banned in 30 s, and `status` did not say why, in 4 runs of 4. Release 0.6.0 bans it, unless the unban was of a real flood.

## Cause

The latest fix of [2311](2311-stall-spoils-pace.md) allows for a backlog of up to 5 s at such a sender's start. The actors take that earliest time for the start of the flood, which then precedes the unban.

## Fix

None. The fix that causes it was kept, since the bug that it fixed bans a host under its limit.

## Test

The case `new_sender_has_no_clock` of `tests/open/cases/unbans_misplaced.py`, which is expected to fail.

## Cost

None.

## Tried

Nothing, since it was found too late. A proof would need both an earliest and a latest start.

## Ended in 0.7.0

An unban is now an exemption for a stated time, so nothing decides whether two floods are the same: [orders-in-the-register.md](../orders-in-the-register.md). `tests/unit/act/exemptions_test.cpp` and `tests/cluster/test_hidden_floods_slow.py` test that.
