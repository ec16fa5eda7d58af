# 1471. A fault at an ingress that never carried an unbanned flood keeps the next from being banned

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

An ingress that carried only a neighbour's ordinary traffic was killed as an unbanned flood ended. The next flood, 4 s later, was not banned, in 7 runs of 9. With a pause of 1.5 s in place of the kill, 0.6.0 has it too.

## Cause

The actors take the ingresses of the prefix's alert for those of the flood.

## Fix

The kill showed it only with the attempt at [1337](1337-moved-flood-banned-again.md), which was undone. The pause still does.

## Test

The case `bystander_stalls` of `tests/open/cases/unbans_misplaced.py`, which is expected to fail.

## Cost

None.

## Tried

Nothing was tried for the pause, which was found too late. The actors would have to know which ingress carried each victim's traffic.

## Ended in 0.7.0

An unban is now an exemption for a stated time, so nothing decides whether two floods are the same: [orders-in-the-register.md](../orders-in-the-register.md). `tests/unit/act/exemptions_test.cpp` and `tests/cluster/test_hidden_floods_slow.py` test that.
