# 6227. One restart from an older file revokes a good token, and the refusal spreads to a node that loses its folder

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "promise". A node runs by its own host's files until something has been applied (docs/apply.md).

In a cluster with no revision, add a token by copying and reloading. Restart one replica from the earlier file. Copy the right file again, and reload. Restart another replica with an empty folder.

All nodes should take the token, which every file lists. Both replicas gave 401. docs/access.md can be read to allow the first, but the second never had a file without it. `reload` names the token. By the code, a cluster of the library can never get it back, since it has no `apply`. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fixes for 4341 and 4003: 0.9.0 passes.

## Cause

`Tokens::set` takes an older file with an equal stamp for a removal. `Tokens::learn` takes one node's word against that of all others.

## Fix

Most of the nodes that are asked decide whether a token is revoked, and a tie revokes it. A node asks at its start, and when its file lists a token that it holds revoked. Only a node that already serves tokens can vouch for one.

## Test

`test_a_host_that_was_rolled_back_revokes_nothing` in tests/cluster/test_revoked_tokens.py.

## Cost

Such a reload can take a second longer. A removal that reached only a few nodes is undone there by an older file.
