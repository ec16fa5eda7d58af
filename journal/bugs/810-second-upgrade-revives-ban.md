# 810. A second upgrade brings back a lifted ban

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A cluster went from 0.3.0 to a later release, back, and forward again. A ban that 0.3.0 had lifted meanwhile returned.

## Cause

The `bans` files of the first attempt outranked what 0.3.0 had done since.

## Fix

If 0.3.0's `action-notes` is newer than `bans`, that is renamed to `bans.old`, and the backup is read as at a first upgrade.

## Test

`ItKeepsThePathsOfItsOutputsAndGivesWayToLaterNotes` in `tests/unit/act/storage_test.cpp`. The finder's script now passes.

## Cost

None.
