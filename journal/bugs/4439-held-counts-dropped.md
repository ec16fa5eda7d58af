# 4439. Held counts that only one replica has are thrown away

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/held_counts_dropped.py`.
Its kind is "loss", and it needs one fault.

## How it showed

A replica is cut off for 6 s. A new router sends to it for 4 s, and then turns to another replica.

The held counts should be saved when the cut ends. All 4 s are in no total. After the cut nothing reports a loss. It showed in 2 of 2 runs. In the last, 186 of 554 packets were lost.

## Cause

`Ownership::prepare` shuts a waiting gate when the record is another's. The record does not say from which datagram its owner began, and `ExporterGate::shut` notes no loss. Read in the code.

## Fix

A replica claims what no other has counted, and counts it once the owner has seen the claim.

## Test

`Turn.FromAReplicaThatNeverBecameTheOwnerIsExact` shows it. It failed without claims. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
