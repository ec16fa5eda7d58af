# 1317. Adding or retiring a prefix bans an unbanned flood again

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

The victim's traffic moved to another tracked prefix, and it was banned again, in 5 of 5 runs.

## Cause

The new key had a new alert, and each new alert passed for a new flood.

## Fix

Alerts no longer part floods. Only a lull of 2 s does: see [1211](1211-restarted-ingress-bans-again.md).

## Test

`test_an_unban_holds_when_its_address_gets_a_prefix_of_its_own` in `tests/cluster/test_hidden_floods_slow.py`.

## Cost

None.
