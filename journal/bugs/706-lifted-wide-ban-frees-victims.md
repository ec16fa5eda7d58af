# 706. Rules that lift a wide ban also free the victims inside it

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

New rules forbade a /24 that was banned by hand. A flooded host in it lost its ban too, for the rest of the attack.

## Cause

The lift was written as an operator's unban, which voids the wishes that it overlaps.

## Fix

The lift has no time, so it voids no wish. Its stamp is just after the ban's, so it overrules no later order.

## Test

`RulesThatLiftAWideBanFreeNoVictimInsideIt` in `tests/unit/act/orders_test.cpp`. The finder's script now passes.

## Cost

None.
