# 9502. A revocation succeeded while a retired replica still took the token

Status: fixed

## Found by

The [outside check of the one configuration](../runs/outside-check-config.md), run by a model.

## How it showed

Retire a replica that is cut off or paused, and then revoke a token. `apply` exited with 0, though that replica had heard of neither.

## Cause

Commands left retired replicas out, since their hosts may be gone for good.

## Fix

A revocation also goes to each retired replica, and fails if one is silent. A refused connection shows that it has stopped. Only the operator can know that a silent host is gone, and says so by deleting the table's `http`.

## Test

`test_a_revocation_names_a_retired_replica_that_may_still_run` in tests/cluster/test_revoked_tokens.py.
