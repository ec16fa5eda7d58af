# 16410. Moving the most routers that are allowed stops their counting for good

Status: fixed

## Found by

A model that tested the inputs of release 0.13.0, with the script `inputs/large_move_never_ends.py`.

## How it showed

4,096 routers with 16 addresses each were given to another replica. The old owner stopped counting, the new one never began, and `status` named a full cell.

## Cause

The table of owners was JSON with an entry and a cut for each address, which passed the 4 MiB of a cell. The old owner stopped before it knew whether its cut would fit.

## Fix

The table is binary, with one entry for each router. An owner stops counting only when there is room for its cut. See [the design](../routers-at-their-limits.md).

## Test

The tests of `OwnerLimits` fill the table to every stated limit at once, and open a table of 0.13.0. The first script passes.
