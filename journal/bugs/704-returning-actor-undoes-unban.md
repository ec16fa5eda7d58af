# 704. An actor that returns from a cut or a pause undoes an unban

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

An actor missed the start of a flood. An operator unbanned the victim. The actor returned, and the same flood was banned again.

## Cause

Each actor dated a flood from when it first saw it, so a latecomer's wish looked like the next flood.

## Fix

A wish says when its flood was last seen. An actor takes the earlier start of any wish whose flood was still seen after its own began. Unbanned wishes
are renewed often, and for 3 s a new wish yields to one that may be the same flood. A flood that returns after a lull is still a new one.

## Test

`AnActorThatComesLateToAFloodUndoesNoUnban` and `AnActorThatRestartsAsTheNextFloodBeginsDoesNotTakeItForTheLast` in `tests/unit/act/orders_test.cpp`.
The finder's script now passes.

## Cost

A flood that returns within 3 s of an unbanned one can be banned up to 3 s late, while an actor has yet to see it.
