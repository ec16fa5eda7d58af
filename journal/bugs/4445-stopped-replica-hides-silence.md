# 4445. Once a standby replica is stopped, a dead router is no longer reported

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/stopped_replica_hides_silence.py`.
Its kind is "promise", and it needs plain use.

## How it showed

A router that `exporters` names sends to two replicas. The one that is not the owner stops cleanly. Later the router goes silent.

`sflow_silent` should show until the router is back. From 3 s on nothing is reported. It showed in 2 of 2 runs.

## Cause

As in 4423, the owner releases the router to nobody. `SflowSource::add_troubles` leaves a shut gate's troubles to its owner, and there is none. Read in the code.

## Fix

An owner releases a silent exporter only for a replica that asks about datagrams which the owner lacks. The answer clears the question.

## Test

`Releases.AreNotMadeForAReplicaThatHasGone` shows it. It failed when a standing wish was enough. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
