# 1082. Every reload bans again an address whose ban has ended

Status: fixed

## Found by

An outside check of the fixes to orders, run by a model.

## How it showed

A shorter `linger_ms` had ended the ban of an earlier life. Each later reload brought it back for 3 s.

## Cause

The fix of [760](760-reload-ignores-old-wishes.md) left the wish on the board, and gave every wish 3 s after each reload.

## Fix

The leader turns a wish off once the rules have ended it.

## Test

`NewRulesHoldForTheWishesOfEarlierLives` in `tests/unit/act/deeds_test.cpp`.

## Cost

None.
