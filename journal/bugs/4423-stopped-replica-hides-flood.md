# 4423. Once a standby replica is stopped, no flood from a batching router is flagged

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/stopped_replica_hides_flood.py`.
Its kind is "promise", and it needs plain use.

## How it showed

An IPFIX router sends a batch every 5 s to two replicas. The one that is not the owner stops cleanly. Then the batches show 20 times the limit for 25 s.

The flood should be flagged. It never is. The owner shows `sflow_shared` now and then. It showed in 2 of 2 runs.

## Cause

`ExporterOwners::stop` leaves the stopped replica in `wanted_by`, where it never expires. So `Ownership::release_if_due` releases the router in every pause of 3 s. Each batch comes to a shut gate, and later enters only the totals. Read in the code.

## Fix

An owner releases a silent exporter only for a replica that asks about datagrams which the owner lacks. The answer clears the question.

## Test

`Releases.AreNotMadeForAReplicaThatHasGone` shows it. It failed when a standing wish was enough. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
