# 1421. An unbanned flood is banned again after its sFlow is lost twice

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

The sFlow of an unbanned flood was lost for 4 s, came back for 1 s, and was lost for 5 s. The victim was banned, in 3 runs of 3. So it was, in
2 runs of 3, when the flood entered by two routers whose sFlow was lost 4 s apart and returned together.

## Cause

It came with the fix of [1335](1335-ended-flood-passes-for-hidden.md), which asks that the flood vanished as sight was lost. An actor kept only the start of
the earliest blind spell, and the flood had vanished at the start of the last.

## Fix

It keeps the start of each spell, of each ingress that has the flood, and any of them will do.

One case is left. If two routers lose their sFlow over 2 s apart, and the one that was lost first returns first, the flood is banned again. The other's
loss is not known until it returns, and the actors do not remember which ingress carried how much of a flood. Nothing has been tried for that.

## Test

`Unbans.OneHoldsThroughLossesOfInputThatFollowEachOther` fails without the fix. The finder's script passes in 3 runs of 3, and in 4 of 4 with two routers.
That of 1335 still passes. The case `routers_return_in_turn` of `tests/open/cases/unbans_misplaced.py` is expected to fail.

## Cost

None was seen.

## Ended in 0.7.0

An unban is now an exemption for a stated time, so nothing decides whether two floods are the same: [orders-in-the-register.md](../orders-in-the-register.md). `tests/unit/act/exemptions_test.cpp` and `tests/cluster/test_hidden_floods_slow.py` test that.
