# 4427. A clean stop during a short stall of the witnesses exits with 0, and keeps the exporter

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/stop_without_witnesses_keeps_exporter.py`.
Its kind is "loss", and it needs one fault.

## How it showed

The owner gets SIGTERM while two witnesses are paused for 7 s. It waits, saves its counts and exits with 0.

The router should pass on, or the stop should fail. Nothing counts afterwards. `sflow_shared` is reported. It showed in 2 of 2 runs. In the last, 395 of 395 packets were lost.

## Cause

`ExporterOwners::stop` tries each cell once, gives up all the rest at the first failure, and ignores the result. Read in the code.

## Fix

A stop tries its releases until 10 s pass with no progress, and then fails.

## Test

`Releases.AreTriedUntilTheWitnessesAnswer` shows it. It failed when each cell was tried once. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
