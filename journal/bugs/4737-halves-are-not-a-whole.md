# 4737. `allow` and `bannable` do not hold for a prefix that they list in two halves

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/halves_are_not_a_whole.py`.
Its kind is "promise", and it needs plain use.

## How it showed

List both /25s of one /24 in `allow`, and both /25s of another in `bannable`. Divert each /24 by hand.

Expected 409 for the wholly allowed one and 200 for the wholly bannable one. The answers were 200 and 409. It showed in 2 of 2 runs.

## Cause

Read in the code. `why_not_diverted` and `why_forbidden` (proof/verdict.cpp) look for one entry around the prefix. Only tracking uses `is_filled`.

## Fix

`allow` and `bannable` gain every prefix that their entries fill, when they are read. `alert_only` is asked of each part of a prefix, so it holds across groups too.

## Test

`BanRules.TwoHalvesAreAWhole`.

## Cost

None.
