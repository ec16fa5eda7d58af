# 1318. A newly named actor bans a flood that had been unbanned

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

The only actor died, and another replica was named. It banned the unbanned flood, in 4 of 4 runs. With no death, it did so for a moment in 2 of 21 changes.

## Cause

Its samples reached back only a second or so, and it had no other actor's wish to date the flood by.

## Fix

A new actor that finds a flood under an alert which it has had for longer waits 1 s for the wishes of others. With none, it dates the flood by the alert.

## Test

`test_an_unban_holds_when_a_dead_actor_is_replaced_by_another_replica` in `tests/cluster/test_hidden_floods_slow.py`.

## Cost

Such a flood is banned 1 s later. If the alert has run through an earlier, unbanned flood on the same address, and no wish is left, the
present flood passes for that one.

## Ended in 0.7.0

An unban is now an exemption for a stated time, so nothing decides whether two floods are the same: [orders-in-the-register.md](../orders-in-the-register.md). `tests/unit/act/exemptions_test.cpp` and `tests/cluster/test_hidden_floods_slow.py` test that.
