# 6263. A retired replica that waits to save goes on taking a revoked token

Status: fixed

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "security". A revoked token stops working once that is applied (docs/access.md).

Retire a replica with an unsaved count while shard 1 is down. Remove a token, and apply.

The token should be refused. Over 20 s later the replica still gave it fresh totals, and neither `apply` nor `status` named the replica. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from 9afbc128: 0.9.0 passes, since its replica exits.

## Cause

`RunningNode::stop` stops following revisions, and then serves HTTP for as long as the outage lasts. This was read in the code.

## Fix

A retired replica closes its HTTP port once it has waited for 10 s, which is no longer than any stopping replica serves.

## Test

`test_a_retired_replica_keeps_its_counts_while_a_shard_is_down` in tests/cluster/test_retirement_slow.py.

## Cost

From then on only its log says why it still runs.
