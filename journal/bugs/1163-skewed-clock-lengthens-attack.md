# 1163. An actor's wall clock lengthens every attack in the history

Status: fixed

## Found by

The outside check of the latest fixes to bans, run by a model.

## How it showed

One actor's clock was 5 s ahead, and a flood of 8 s was listed with 13 s.

## Cause

The fix of [1143](1143-history-shortens-attack.md) took any difference between the actors' starts for an actor that came late.

## Fix

The difference counts only if a restart cut the first report short.

## Test

`AClockThatIsAheadLengthensNoAttack` in `tests/unit/service/attacks_test.cpp`. The finder's script passes.

## Cost

None.
