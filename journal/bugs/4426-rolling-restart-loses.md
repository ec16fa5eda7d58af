# 4426. The guide's rolling restart loses the traffic of a router that sends to both replicas

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/rolling_restart_loses.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Two replicas are stopped cleanly and started in turn, the second as soon as the first is ready.

Nothing should be lost. All traffic of the second replica's downtime is in no total. It showed in 2 of 2 runs. In the last, 131 of 1,300 packets were lost.

## Cause

`ExporterOwners::stop` picks the cells to release from `owned_`, which is up to a second old, and does not read the register again. Read in the code.

## Fix

A clean stop now releases every exporter, whether or not another replica is known to get it.

## Test

`Releases.AreMadeAtAStopThoughNobodyElseHasHadTheRouterYet` shows it. It failed when a stop released only what was wanted. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
