# 1086. After a script was renamed, the advice of `status` lifted a ban that should stand

Status: fixed

## Found by

The outside check of the fixes to bans, run by a model.

## How it showed

The old path's unban could not start, and `status` advised a second `unban` to give it up.

## Cause

The advice was given whether or not the address was banned.

## Fix

It is given only for an address that is not banned.

## Test

`GivingUpOnAnUnbanIsAdvisedOnlyWhereThatLiftsNoBan` in `tests/unit/act/deeds_test.cpp`. The finder's script passes.
