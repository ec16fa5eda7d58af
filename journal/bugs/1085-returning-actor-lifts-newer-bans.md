# 1085. An actor that missed a reload briefly lifts the bans made while it was away

Status: fixed

## Found by

The outside check of the fixes to bans, run by a model.

## How it showed

After a pause or a cut, the unban script ran for up to ten bans by hand, which both sets of rules allow. They were back within 4 s.

## Cause

An actor with other rules sends the bans that it upholds, and one that it had not heard of passed for one that it forbids.

## Fix

It also says how much of the other's table it has judged. Its list counts once that covers all that the table had when it began to dissent.

## Test

`AnActorThatReturnsWithOtherRulesLiftsOnlyTheBansThatThoseForbid` in `tests/unit/act/orders_test.cpp`. The finder's script passes, with a pause and
with a cut.

## Cost

When an actor with other rules appears, the others change no output until it has caught up. Messages between actors have one more field.

## Tried

Sending what it forbids was rejected. A ban would then be in force until the dissenter had heard of it, even on an address that its rules allow.
