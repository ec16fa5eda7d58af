# 6049. Aggregators that were added by the guide store no revision, and accept a revoked token

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** security. **Needs:** one fault.
- **Promise:** Every node keeps the applied files, and never goes back to an earlier revision.
- **Steps:** Add aggregators as docs/deploy.md says. Revoke a token by `apply`. Kill all nodes, and start an aggregator first.
- **Expected / got:** The token should get 401, as it does if the aggregator has a `data_dir`. It gets 200. This is the known issue of the empty folder, but no folder was lost. It showed in 3 of 3 runs. The control passes.

## Cause

The tables under "Add aggregators" in docs/deploy.md have no `data_dir`. `RevisionFollower::keep` then stores nothing, and `check` and `apply` pass the file. This was read in the code.

## Fix

A node with no folder counts as one with an empty folder at each start, and [takes no token](../replaced/stamped-files.md) until another has informed it. The guide's aggregators now have a folder.

## Test

`test_a_node_with_no_folder_takes_no_token_until_another_answers` in tests/cluster/test_revoked_tokens.py.

## Cost

Such a node serves only signed calls while it is alone.
