# 4402. The `--force` that `status` advises gives a router two owners for good

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/advised_force_splits_router.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

A router restarts while its owner is dead, as after a site's power cut. It is pointed at two other replicas, one from a second address. The operator runs the command that `status` gives.

Each packet should count at most once. All packets after the command count twice. No lasting cause is reported. It showed in 2 of 2 runs. In the last, 373 of 574 packets counted twice.

## Cause

As in 4401. One replica already counted the router under a new record when the other gave the advice. Read in the code.

## Fix

Every write now merges the records of one agent that share a start, whoever owns them.

## Test

`OneRouter.HasOneOwnerWhenItIsForcedFromAnOwnerThatMissedItsRestart` shows it. It failed with the merging taken out. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
