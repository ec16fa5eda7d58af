# 4401. After a restore, a router has two owners for good, and harmless traffic is flagged and banned

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/restore_splits_router.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

A backup is taken. Later a router restarts, turns to another replica, and gets its old collector back, which it reaches from a second address. It has one owner. Then the backup is restored, with all nodes running, and the router sends 70% of the limit.

The traffic should count once, with no flag. The total was exactly twice the traffic in every run. In the three runs in which the sender kept its rate, the address was also flagged and banned. Those are the symptoms of known issue 3037, though that run had IPFIX. It showed in 5 of 5 runs.

## Cause

The restored record has only the old address and the old start. `Ownership::enter` (node/ownership.cpp) makes a new record for the second address. It looks for a merge only at a record's owner, and before `revise`. So the replica that takes the old record over lists the new start in the same step, and never merges. Read in the code.

## Fix

Every write now merges the records of one agent that share a start, whoever owns them. A restore also clears the owners.

## Test

`OneRouter.HasOneOwnerAfterARestoreFromBeforeItsRestart` shows it. It failed with the merging taken out. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
