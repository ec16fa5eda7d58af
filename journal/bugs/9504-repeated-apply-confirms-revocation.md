# 9504. A repeated apply could confirm a revocation that a node lacked

Status: fixed

## Found by

The [outside check of the one configuration](../runs/outside-check-config.md), run by a model.

## How it showed

Delete a token by hand in a folder with no noted revision, as every folder of 0.9.2 is. If `apply` ends once the witnesses have the revision, the next one exited with 0 while a node was still away.

## Cause

The command tells its own revocations by the tokens of the noted revision, and the witnesses already had this one.

## Fix

A folder with no noted revision takes no revocation for confirmed unless its note has it.

## Test

`test_a_folder_that_has_noted_nothing_takes_no_revocation_for_confirmed` in tests/cluster/test_revoked_tokens.py.
