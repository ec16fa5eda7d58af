# 4409. A `--force` that kept to the manual counts twice when the old owner starts before its link is back

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/forced_owner_returns.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

The owner is killed, and its exporter is forced away 4 s later. The old owner starts with its own folder, cut off for 10 s.

The manual calls this `--force` safe. All packets of those 10 s count twice once the link is back. It showed in 2 of 2 runs. In the last, 444 of 893 packets counted twice.

## Cause

As in 4408. Read in the code.

## Fix

Counts enter the totals only under a grant that the witnesses have confirmed within 3 s. Others are held, and are then judged against the other replicas' trails.

## Test

`Grants.AreNotGivenByAListInAFolder` shows it. It failed when an open gate counted with no grant. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
