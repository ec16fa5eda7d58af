# 4410. After a restore, two replicas count the same samples

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/restore_two_owners.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

Eight routers send to two replicas. All three witnesses lose their folders. `backup` and `restore` run while the witnesses are stopped, which the guide allows, and those start 8 s later.

Each packet should count at most once. For about half of the routers, all packets until the witnesses start count twice. It showed in 2 of 2 runs. In the last, 499 of 824 packets counted twice.

## Cause

`owned-exporters` names no history, so `ExporterOwners::poll` goes by it in the new one. The new register is empty, so the other replica can make the record in `Ownership::enter`, and counts all that it has held. Read in the code.

## Fix

Counts enter the totals only under a grant that the witnesses have confirmed within 3 s. Others are held, and are then judged against the other replicas' trails. A replica also leaves an exporter with no owner for up to 20 s to another that says it has that in its list, so the two do not both flag.

## Test

`Grants.AreNotGivenByAListInAFolder` shows it. It failed when an open gate counted with no grant. `Grants.AfterARestoreAreLeftToTheReplicaThatFlagsByItsList` shows the flags. It failed without that wait. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
