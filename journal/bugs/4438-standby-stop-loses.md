# 4438. A clean stop drops what a replica has set aside for a handover, and exits with 0

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/standby_stop_loses.py`.
Its kind is "loss", and it needs plain use.

## How it showed

A router turns to a second replica, which is stopped cleanly 2 s later.

Those 2 s should be saved, or the stop should fail. They are in no total. The old owner reports `sflow_missed` if the router returns. It showed in 2 of 2 runs. In the last, 77 of 514 packets were lost.

## Cause

`ExporterGate::holds_counts` is false for a shut gate, so `ExporterOwners::stop` does not wait for the handover that it has asked for. Read in the code.

## Fix

A replica that stops first waits until its datagrams are decided. It takes the exporter, or claims them, if that is needed.

## Test

`Turn.ToAReplicaThatThenStopsIsCounted` shows it. It failed when a shut gate held no counts. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
