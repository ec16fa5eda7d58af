# 6263. A retired replica that waits to save goes on taking a revoked token

Status: open

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "security". A revoked token stops working once that is applied (docs/access.md).

Retire a replica with an unsaved count while shard 1 is down. Remove a token, and apply.

The token should be refused. Over 20 s later the replica still gave it fresh totals, and neither `apply` nor `status` named the replica. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from 9afbc128: 0.9.0 passes, since its replica exits.

## Cause

`RunningNode::stop` stops following revisions, and then serves HTTP for as long as the outage lasts. This was read in the code.

## Test

`tests/open/cases/seal/retired_replica_keeps_revoked_token.py`
