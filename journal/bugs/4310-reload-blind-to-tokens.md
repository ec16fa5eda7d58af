# 4310. `reload` says that all nodes use these files while one host still takes a revoked token

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/reload_blind_to_tokens.py`.
Its kind is "security", and it needs plain use.

## How it showed

Remove a token, copy the cluster file to all hosts but one, and reload. For a cluster of the library, a reload is the only way to revoke.

The command should exit with 1 and name the nodes. It said "3 of 3 replicas use these files" and exited with 0. A publish with the token got 200, and `status` named no difference. It showed in 2 of 2 runs.

## Cause

`ClusterDigests::of` (src/detector/config/roster.cpp) and `Loaded` have no digest of the tokens, so `objection` in src/cli/change.cpp has nothing to compare.

## Fix

Nodes report a digest of the tokens that they accept. `reload` compares it with its file, and `status` compares the nodes with each other.

## Test

`test_reload_and_status_name_the_nodes_that_keep_a_token` in tests/cluster/test_revoked_tokens.py.

## Cost

`status` exits with 1 while nodes differ.
