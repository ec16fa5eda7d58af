# 4424. A clean stop between two batches keeps the exporter, and nothing more is counted

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/clean_stop_between_batches.py`.
Its kind is "loss", and it needs plain use.

## How it showed

An IPFIX router sends the same batch to two replicas every 5 s. The owner stops cleanly 4 s after a batch.

The router should pass on at once, with no loss. No later batch counts. `sflow_shared` shows only for 2 s after each batch. It showed in 2 of 2 runs. In the last, 150 of 251 packets were lost.

## Cause

A replica wants an exporter for only `kWantLasts`, 2 s, after a datagram. `ExporterOwners::stop` and `release_if_due` release only what is wanted at that instant. Read in the code.

## Fix

A clean stop now releases every exporter, whether or not another replica is known to get it.

## Test

`Releases.AreMadeAtAStopThoughNobodyElseHasHadTheRouterYet` shows it. It failed when a stop released only what was wanted. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
