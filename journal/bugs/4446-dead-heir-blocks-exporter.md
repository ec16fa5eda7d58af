# 4446. A failed `exporters move` later takes the exporter from the only replica that gets it

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/dead_heir_blocks_exporter.py`.
Its kind is "loss", and it needs several faults.

## How it showed

A move fails while the owner is cut off. The named replica stops cleanly, and the cut ends.

The owner should go on counting. It releases the router, and nothing counts until an operator acts. `sflow_shared` is reported. It showed in 3 of 3 runs. In the last, 357 of 357 packets were lost.

## Cause

`OwnerRecord::heir` never expires. `release_if_due` does not ask whether the heir runs, and `revise` lets only the heir take the record. Read in the code.

## Fix

An heir has only the first 3 s. After that any replica that gets the exporter takes it, and counts what came meanwhile. An heir that stops withdraws the order.

## Test

`Releases.ToAnHeirThatHasDiedAreTakenBack` shows it. It failed when only the heir could take it. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
