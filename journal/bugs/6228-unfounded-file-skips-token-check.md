# 6228. A node with an empty folder takes a revoked token, if its file is from before `found`

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "security". A node with an empty folder answers tokens with 503 until it has heard of revocations (docs/access.md). `found` says that only witnesses need the file with the identity.

Leave the file from before `found` on an ingress's host. Revoke a token by `apply`. Empty that replica's folder, and start it while it can reach no other node.

The token should get 503. It got 200. It showed in 2 of 2 runs, and not with the trigger left out.

Release 0.9.0 has it too. It is a gap in the fix for 4003.

## Cause

`TokenKeeper` starts as informed whenever the host's file has no identity, whatever the node's role.

## Fix

Only a witness takes tokens at once from a file with no identity.

## Test

`test_a_file_from_before_the_founding_excuses_no_empty_folder` in tests/cluster/test_revoked_tokens.py.

## Cost

None.
