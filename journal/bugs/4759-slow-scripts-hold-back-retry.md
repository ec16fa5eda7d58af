# 4759. A failed script is not run again while four others run, although eight may

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/slow_scripts_hold_back_retry.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Start four ban scripts that take minutes. Let the script for a fifth address fail once.

Expected a second run after 1 s. There was none in 20 s. It showed in 3 of 3 runs.

## Cause

Read in the code. `Coordinator::scripts` (bans/notifications.cpp) compares all running scripts with `kMostWithRetries`, and not only the retries among them.

## Fix

Only the running retries count against the four that may run at once.

## Test

`FourSlowScriptsHoldUpNoRetry` in tests/unit/act/notifications_test.cpp.

## Cost

None.
