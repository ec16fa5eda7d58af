# 9503. An accepted loss brought back a revoked token and old rules

Status: fixed

## Found by

The [outside check of the one configuration](../runs/outside-check-config.md), run by a model.

## How it showed

Revoke a token, lose every node's folder, and run `accept-loss` from the folder that revoked it. All 8 nodes took the token by their hosts' old files, and `status` said "Nothing is wrong".

## Cause

`restore` merges the revision of the operator's folder, and `accept-loss` did not. The nodes caught up with an empty register.

## Fix

`accept-loss` first gives that revision to every node that answers.

## Test

`test_an_accepted_loss_keeps_the_revision_that_only_the_operators_folder_has` in tests/cluster/test_revoked_tokens.py.
