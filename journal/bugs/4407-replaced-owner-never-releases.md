# 4407. A replaced owner with no listener keeps its exporter for ever, with no report

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/replaced_owner_never_releases.py`.
Its kind is "loss", and it needs one fault.

## How it showed

A router sends to two replicas. The owner's host dies, and `apply` takes its listener away. It comes back with an empty folder.

The other replica should take the router after about 3 s. Nothing is ever counted again, and `status` exits with 0, with only the `long_intervals` that sFlow's default hold always brings. It showed in 2 of 2 runs. In the last, 489 of 489 packets were lost.

## Cause

`ExporterOwners::start_if_needed` (node/exporter_owners.cpp) never reads the register at a replica with no listener and no list. The owner is not silent, and its old list of ports stays in the record, so `trouble_of` finds nothing. Read in the code.

## Fix

Every replica of a cluster that has a listener reads the owners at its start, and releases the exporters to which it does not listen.

## Test

`Releases.FollowAtOnceWhenTheOwnerHasNoListener` shows it. It failed when the listeners were ignored. Only the script shows that the thread starts. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
