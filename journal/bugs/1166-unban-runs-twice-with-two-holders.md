# 1166. When two hosts hold one ban, one runs its unban script twice

Status: fixed

## Found by

The outside check of the latest fixes to bans, run by a model.

## How it showed

After an upgrade from 0.3.0, two hosts held each of 24 bans. `unban --all` ran up to 58 scripts, where 48 were owed.

## Cause

Both hosts began at once, and the record names one runner. The other's success was not noted.

## Fix

A host that ends an unban with success clears its own mark, whoever the record names.

## Test

`TwoHostsThatUnbanAtOnceEachDoSoOnce` in `tests/unit/act/deeds_test.cpp`. The finder's script passes.

## Cost

None.
