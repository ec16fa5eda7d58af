# 4425. After a clean stop, a router that fails over to another replica is never counted

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/clean_stop_keeps_exporter.py`.
Its kind is "loss", and it needs plain use.

## How it showed

A router sends to one replica at a time, as with a shared collector address. The owner stops cleanly, and the router then turns to another replica.

The router should pass on. Nothing counts until an operator uses `--force`. `sflow_shared` is reported. It showed in 2 of 2 runs. In the last, 500 of 500 packets were lost.

## Cause

`ExporterOwners::stop` releases only records that another replica already wants. Read in the code.

## Fix

A clean stop now releases every exporter, whether or not another replica is known to get it.

## Test

`Releases.AreMadeAtAStopThoughNobodyElseHasHadTheRouterYet` shows it. It failed when a stop released only what was wanted. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
