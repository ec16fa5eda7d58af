# 1214. Allowing a prefix for a moment undoes an unban

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

After 6 s on the allow list, the same flood was banned again, in 2 of 2 runs.

## Cause

The case of an allowed prefix is closed, so the next alert started a new one. A higher limit for a while did the same.

## Fix

It is the rule of [1211](1211-restarted-ingress-bans-again.md). Rules that do not uphold an unbanned flood's proof count as a blind spell, which the next
reload ends.

## Test

`test_an_unban_holds_through_rules_that_let_its_flood_pass` in `tests/cluster/test_hidden_floods_slow.py`.

## Cost

None.
