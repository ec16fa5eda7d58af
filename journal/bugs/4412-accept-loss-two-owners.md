# 4412. After `accept-loss`, two replicas count the same samples

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/accept_loss_two_owners.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

After a power cut all three witnesses have empty folders. All nodes start, and the operator runs `accept-loss` 9 s later.

Each packet should count at most once. For about half of the routers, all packets from the start until the command count twice, however long the operator takes. It showed in 2 of 2 runs. In the last, 680 of 1,088 packets counted twice.

## Cause

As in 4410. Read in the code.

## Fix

Counts enter the totals only under a grant that the witnesses have confirmed within 3 s. Others are held, and are then judged against the other replicas' trails. A replica also leaves an exporter with no owner for up to 20 s to another that says it has that in its list, so the two do not both flag.

## Test

`Grants.AreNotGivenByAListInAFolder` shows it. It failed when an open gate counted with no grant. `Grants.AfterARestoreAreLeftToTheReplicaThatFlagsByItsList` shows the flags. It failed without that wait. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
