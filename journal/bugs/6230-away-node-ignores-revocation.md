# 6230. A node that was down during a revocation by reload takes the token, though all that it asks have revoked it

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "security". A starting node asks a few others for news before it takes a token (docs/access.md). The design excepts only a node that can reach nobody.

Stop a replica. Remove a token, copy the folder to the other hosts and reload. Start the replica with its folder and its old files.

A publish with the token should get 401, as it does with an empty folder. It got 200. `reload` had named the replica, and `status` says that the tokens differ. It showed in 2 of 2 runs, and not with the trigger left out.

Release 0.9.0 has it too. It is a gap in the fix for 4003.

## Cause

`TokenKeeper::ask_others` drops the other nodes' revocations if the node has a record of its own.

## Fix

A starting node takes the others' revocations whether or not it has a record of its own.

## Test

`test_nodes_that_missed_a_revoking_by_reload_learn_of_it` in tests/cluster/test_revoked_tokens.py.

## Cost

None.
