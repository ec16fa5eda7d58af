# 6049. Aggregators that were added by the guide store no revision, and accept a revoked token

Status: open

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** security. **Needs:** one fault.
- **Promise:** Every node keeps the applied files, and never goes back to an earlier revision.
- **Steps:** Add aggregators as docs/deploy.md says. Revoke a token by `apply`. Kill all nodes, and start an aggregator first.
- **Expected / got:** The token should get 401, as it does if the aggregator has a `data_dir`. It gets 200. This is the known issue of the empty folder, but no folder was lost. It showed in 3 of 3 runs. The control passes.

## Cause

The tables under "Add aggregators" in docs/deploy.md have no `data_dir`. `RevisionFollower::keep` then stores nothing, and `check` and `apply` pass the file. This was read in the code.

## Test

`tests/open/cases/operator/guides_aggregators_keep_no_revision.py`
