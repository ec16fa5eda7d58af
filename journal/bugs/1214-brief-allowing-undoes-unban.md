# 1214. Allowing a prefix for a moment undoes an unban

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

After 6 s on the allow list, the same flood was banned again, in 2 of 2 runs.

## Cause

This was read in the code, and not traced. `conclude` closes the case of an allowed prefix, so the next alert starts a new one.

## Fix

None has been tried yet.

## Test

`open.1214` in `tests/open`, which is expected to fail.
