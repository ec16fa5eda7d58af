# 4403. A router that has been up for 49.7 days gets two owners, and counts twice for good

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/uptime_wrap_two_owners.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

An sFlow router sends to one replica while its 32-bit uptime wraps. At any later time it gets a second collector, which it reaches from another source address. The agent address and the datagrams are the same.

Each packet should count once. All packets from then on count twice, and each replica lists itself as the owner. No lasting cause is reported. It showed in 2 of 2 runs. In the last, 174 of 521 packets counted twice.

## Cause

`ExporterGate::hear` (inputs/exporter_gate.cpp) takes the start of a new run as arrival less uptime. The owner has followed the uptime through the wrap, so the two starts are 49.7 days apart. `Ownership::enter` (node/ownership.cpp) then makes a second record, and nothing ever compares the two again. Read in the code.

## Fix

Starts are compared modulo 2^32 ms.

## Test

`OneRouter.HasOneOwnerAfterItsUptimeHasWrapped` shows it. It failed when the two starts were made to differ. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
