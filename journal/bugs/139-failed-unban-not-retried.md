# 139. An unban script that fails is never run again

Status: fixed

## Found by

A reading of the project's records.

## How it showed

The customer stayed cut off while `bans` was empty, and `status` forgot the failure after five minutes.

## Cause

Any exit ended the deed.

## Fix

Only exit 0 does. Other runs are repeated after 1 s, and up to 256 s apart, across restarts, and are reported for as long. Retries take at most half
of the places for scripts. A second `unban` makes the next try the last, for a script that can never succeed.

## Test

`AScriptThatFailsIsRunEverMoreRarelyUntilItSucceeds` and `AnotherUnbanMakesTheNextTryTheLast` in `tests/unit/act/deeds_test.cpp`. The finder's script
now passes.

## Cost

A script that does its work and exits with another status is repeated, and must be changed.
