# 4421. A port that is given another collector is not counted, with no report for a minute

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/moved_port_unreported.py`.
Its kind is "loss", and it needs plain use.

## How it showed

One of a router's two ports is sent to another replica, and then carries ten times the limit.

There should be a flag, or `sflow_shared` within about 2 s. In 20 s none of its packets counts, there is no flag, and nothing is reported. One run of a first version of the script passed on a `sflow_shared`, so it now judges the last 2 s. It showed in 3 of 4 runs.

## Cause

`Ownership::describe` lists a port for `kPortListed`, 60 s, after its last sample, and gives no time with it. Read in the code.

## Fix

An owner also lists the ports that have paused for 1.5 s. A replica at which such a port was busy throughout reports it.

## Test

`SharedExporter.APortThatHasLeftTheOwnerIsSoonMissed` shows it. It failed without that list. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.

Since 0.10.0 it shows again, as [bug 14501](14501-part-of-a-router-at-another-replica.md).
