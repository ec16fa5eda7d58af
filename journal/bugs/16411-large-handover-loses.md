# 16411. A handover of very many sub-agents loses 2 s of every router

Status: fixed

## Found by

A model that tested the inputs of release 0.13.0, with the script `inputs/large_handover_loses.py`.

## How it showed

1,000 routers had each shown 110 sub-agents. A clean stop of their owner left out 4,002 of 55,648 packets, although the standby had the same datagrams.

## Cause

Past 4 MiB the table dropped the last numbers of all routers.

## Fix

Routers move in turns of up to 40,000 streams, and count at the old owner until their turn. See [the design](../routers-at-their-limits.md).

## Test

`OwnerLimits.MoreEndsThanTheTableHoldsMoveInTurnsAndNothingIsLostOrForced` moves 245,760 streams to two heirs. The first script passes.
