# 4460. A move soon after the owner's restart is erased, while the command says that it will happen

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/move_order_erased.py`.
Its kind is "promise", and it needs plain use.

## How it showed

`exporters move` runs within 6 s of the owner's restart.

The manual says that the move waits out those 6 s. The command fails with "it will move when that does", and advises `--force` if the owner has stopped. The exporter never moves. It showed in 2 of 2 runs.

## Cause

`release_if_due` returns early for a resumed owner, and `Ownership::revise` then resets `heir`. Read in the code.

## Fix

An order stays until its heir is the owner.

## Test

`Releases.ThatARestartedOwnerPutsOffAreMadeLater` shows it. It failed when a restarted owner erased it. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
