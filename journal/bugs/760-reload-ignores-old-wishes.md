# 760. After an actor's restart a reload no longer changes the bans in force

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

After a restart, a shorter `linger_ms` did not end a ban, and turning Flowspec off left its rules out.

## Cause

Those settings applied only to an actor's own docket, which a restart empties.

## Fix

The plan applies them to every wish on the board. A wish says when its flood was last seen.

## Test

`NewRulesHoldForTheWishesOfEarlierLives` in `tests/unit/act/deeds_test.cpp`. The finder's script now passes.

## Cost

Such a ban ends 3 s after the reload.
