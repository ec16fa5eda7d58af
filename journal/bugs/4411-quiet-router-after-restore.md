# 4411. Long after a restore, a router's next batch counts twice

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/quiet_router_after_restore.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

The same restore, with the witnesses 3 s late. The IPFIX routers are quiet until 8 s after all nodes are ready, and then send one batch to both replicas.

Each record should count once. Whole batches count twice, and nothing is reported about it. It showed in 2 of 2 runs. In the last, 200 of 200 packets counted twice.

## Cause

`ExporterOwners::poll` makes an open gate from the list. `Ownership::prepare` enters only gates that have heard something, and shuts only gates that have a record. So the gate stays open with no record, until the next poll after another replica has taken the router. Read in the code.

## Fix

Counts enter the totals only under a grant that the witnesses have confirmed within 3 s. Others are held, and are then judged against the other replicas' trails. No gate is made from the list any more.

## Test

`Grants.AreNotGivenByAListInAFolder` shows it. It failed when an open gate counted with no grant. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
