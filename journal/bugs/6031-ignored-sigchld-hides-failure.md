# 6031. An actor whose parent ignores SIGCHLD takes every failed script for a success

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** A script that does not exit with 0 runs again, and `status` names an action that is not done.
- **Steps:** Start the actor with SIGCHLD ignored, which it inherits from such a parent. Ban and unban a host. The unban script fails once.
- **Expected and got:** Expected a second run of the unban. None came in 15 s, so the host stayed blocked. No failure was counted or reported. It showed in 2 of 2 runs, and passed with the trigger left out.

## Cause

A node does not reset SIGCHLD, so the kernel reaps its scripts. `Scripts::reap` (actor/scripts.cpp) takes the failure of `waitpid` for an exit with 0. This was read in the code.

## Test

`tests/open/cases/connectors/ignored_sigchld_hides_failure.py`

## Fix

An actor sets SIGCHLD to its default before it runs any script.

## Test

`AFailureIsSeenThoughTheParentIgnoredSigchld` in tests/unit/act/notifier_test.cpp.

## Cost

None.
