# 4448. About 1,300 senders with one agent address keep other new routers from being counted

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/shared_agent_fills_cell.py`.
Its kind is "loss", and it needs plain use.

## How it showed

1,500 senders share an agent address. Then eight routers with their own addresses begin.

A replica should take 16,384 exporters. About 1,300 of the senders count, and none of the eight routers does. `status` says that the witnesses have no room. It showed in 2 of 2 runs. In the last, 438 of 438 packets were lost.

## Cause

All records of an agent share a cell of 256 KiB. `ExporterOwners::settle_waiting` stops at the first cell that fails, so later cells are never settled, though they are empty. Read in the code.

## Fix

An agent has at most 512 records, and further senders join one of those. Records are smaller, and a cell that is full no longer holds up the others.

## Test

`OneAgent.WithVeryManySendersLeavesRoomForOthers` shows it. It failed when no sender could join a record. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
