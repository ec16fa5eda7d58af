# 4420. A second probe on a host is never counted, with no report

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/second_probe_unreported.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Two probes share an agent and a source address, and start together. Each has its own sub-agent, calls its port 1, and sends to its own replica. The second sees ten times the limit.

There should be a flag or `sflow_shared`. None of its packets counted in any run, there is no flag, and nothing lasting is reported. Three runs of a first version of the script passed on a brief `sflow_shared`, so it now judges the last 3 s. It showed in 4 of 7 runs.

## Cause

`ExporterGate::note_port` and `OwnerRecord::counted` name a port without its sub-agent. So `owner_lacks_some` (node/ownership.cpp) believes that the owner gets it. Read in the code.

## Fix

A port's name includes its sub-agent.

## Test

`SharedExporter.APortOfAnotherSubAgentIsNotTheOwners` shows it. It failed without that. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.

Since 0.10.0 it shows again, as [bug 14501](14501-part-of-a-router-at-another-replica.md).
