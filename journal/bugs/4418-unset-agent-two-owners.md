# 4418. A router with the agent address 0.0.0.0 gets an owner for each source address

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/unset_agent_two_owners.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

The router sends the very same datagrams to two replicas, each from the nearest address.

Two source addresses whose uptimes began together should be one router. All packets count twice, and nothing is reported. It showed in 2 of 2 runs. In the last, 442 of 442 packets counted twice.

## Cause

`SflowSource::take` (inputs/sflow/sflow_source.cpp) replaces a zero agent by the source address, so the records are never compared. Only flow records have prints by which `status` finds twins. The manual does not mention this. Read in the code.

## Fix

Senders that name no agent all have the agent `0.0.0.0` at their gates, so their starts are compared. They stay one router only if they also send [the same datagrams](6542-unnamed-routers-merge.md).

## Test

`SflowRuns.SendersThatNameNoAgentHaveOneAgentAtTheirGates` shows it. It failed when the sender stood in for the agent. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
