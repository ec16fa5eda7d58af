# 4404. A router that restarted with a new source address later gets two owners for good

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/old_address_two_owners.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

A router restarts, and sends to the same replica from a new address. Later it also sends to a second replica, from the old address.

Each packet should count once. All packets after the second step count twice. No lasting cause is reported. It showed in 2 of 2 runs. In the last, 360 of 797 packets counted twice.

## Cause

`Ownership::enter` makes a second record for the new address. It merges records only if `other.owner != id_`, so two records with one owner stay apart. The old record is then handed to the second replica. Read in the code.

## Fix

Every write now merges the records of one agent that share a start, whoever owns them.

## Test

`OneRouter.HasOneOwnerWhenItReturnsToTheAddressFromBeforeItsRestart` shows it. It failed with the merging taken out. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
