# 2412. A wish that has been in doubt stays so

Status: fixed

## Found by

A fixer, while writing the tests of [2411](2411-stall-at-reload-undoes-unban.md).

## How it showed

In simulated time, after an unban in a flood's first 3 s, every actor rewrote its wish at every step. And if an actor died with an unbanned wish,
a flood that began between 2 and 3 s after the last was not banned.

## Cause

The board joined `in_doubt` by the rule for scripts, which keeps it while two records have the same history. Wishes have no history.

## Fix

Of two wishes, the later stands whole.

## Test

`OneThatComesEarlyInItsFloodDoesNotHaveTheWishesRewrittenAtEveryStep` and `TheWishOfADeadActorDelaysTheBanOfTheNextFloodOnlyBriefly` in
`tests/unit/act/unbans_test.cpp`.

## Cost

None.
