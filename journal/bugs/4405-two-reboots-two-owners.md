# 4405. A router that has once sent to each replica gets two owners for good when it sends to both

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/two_reboots_two_owners.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

A router restarts with another collector, which it reaches from another address. It restarts again, and sends the same datagrams to both collectors.

Each packet should count once. All packets after the second restart count twice. No lasting cause is reported. It showed in 2 of 2 runs. In the last, 594 of 976 packets counted twice.

## Cause

`is_restart_of` (node/ownership.cpp) compares a new start only with the oldest start of the other record, and only until the own record lists it. Two records that list the same present start are never merged. Read in the code.

## Fix

Every write now merges the records of one agent that share a start, whoever owns them. Only an operator's separation, which is now recorded, prevents that.

## Test

`SharedExporter.TwoSuchRoutersThatRestartTogetherAreOneUntilACommandSeparatesThemForGood` shows it. It failed with the merging taken out. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
