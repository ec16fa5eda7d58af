# 716. Scripts that wait their turn are not reported

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

After `unban --all` of 200 bans with a slow script, 107 addresses were still cut off 25 s later, and nothing said so.

## Cause

Nothing compared what the outputs had confirmed with the bans.

## Fix

The leader counts what has been owed for 5 s, names the oldest in `status`, and sets `actions_overdue`.

## Test

`ScriptsThatWaitTheirTurnAreReported` in `tests/unit/act/deeds_test.cpp`. The finder's script now passes.

## Cost

A single script that takes over 5 s is reported while it runs.
