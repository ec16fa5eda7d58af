# 1337. An unbanned flood is banned again when its ingress dies and it moves

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

The ingress of an unbanned flood was killed, and the flood showed at another 3 s later. It was banned, in 4 runs of 4. In 0.5.1 the unban held.

## Cause

It came with the fix of [1212](1212-next-flood-passes-for-unbanned.md), which bans a flood that begins elsewhere while the last one's ingress is dead. The two look alike, but for the length of the gap.

## Fix

None.

## Test

The case `flood_moves` of `tests/open/cases/unbans_misplaced.py`, which is expected to fail.

## Cost

None.

## Tried

65719a5 took a flood that vanished as one of its ingresses failed for the same flood, if it showed anywhere within 5 s. The finder's case then passed. But it kept real floods from being banned, as [1471](1471-bystander-hides-next-flood.md) and [1472](1472-stall-joins-two-floods.md) show, and was undone.
After a longer gap, the history is the same to the actors as that of 1212, where a ban is right.

## Ended in 0.7.0

An unban is now an exemption for a stated time, so nothing decides whether two floods are the same: [orders-in-the-register.md](../orders-in-the-register.md). `tests/unit/act/exemptions_test.cpp` and `tests/cluster/test_hidden_floods_slow.py` test that.
