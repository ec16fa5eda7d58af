# 4449. A router with over 16 sub-agents briefly has two owners when it gains a collector

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/many_sub_agents_count_twice.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Five routers each have 40 sub-agents that started at different times. They get a second collector, by another address.

Each packet should count at most once. Some count twice, until the two records are merged. It showed in 2 of 2 runs. In the last, 35 of 2,400 packets counted twice.

## Cause

`kMostBoots` (node/ownership.cpp) lets a record list only 16 starts. If the second replica first hears another sub-agent, `Ownership::enter` makes a new record. Read in the code.

## Fix

A record lists the starts of all sub-agents that still send.

## Test

`OneRouter.IsKnownByAnyOfFortySubAgents` shows it. It failed with a list of 16. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
