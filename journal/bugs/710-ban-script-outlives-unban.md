# 710. A slow ban script finishes after its own unban

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

An actor was killed while its ban script ran. The unban ran and ended first, so the customer stayed cut off.

## Cause

A run whose end nobody saw counted as over.

## Fix

The record has the script's deadline. An opposite run that starts before then is repeated after it.

## Test

`AnUnbanThatSuchABanMayHaveOutlastedIsRunAgain` in `tests/unit/act/deeds_test.cpp`. The finder's script now passes.

## Cost

One more run of the script after such a death. A script that outlives its actor and also overruns `timeout_ms` is not covered, since nobody is left to
kill it. Under the shipped systemd unit it dies with the actor.

## Ended in 0.7.0

A watchdog ends a script at its timeout without its actor: [orders-in-the-register.md](../orders-in-the-register.md). The test is `Notifying.AScriptEndsAtItsTimeoutThoughItsActorLooksNoMore`.
