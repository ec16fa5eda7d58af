# 4431. A router whose sub-agents have different uptimes loses 3 s when it turns to another replica

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/line_cards_move_loses.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Two sub-agents started ten minutes apart. Both turn from one replica to the other.

Nothing should be lost. All samples of both until the handover are in no total. It showed in 2 of 2 runs. In the last, 326 of 1,333 packets were lost.

## Cause

`ExporterGate` has one highest and one lowest uptime for all sub-agents, and `open` compares one card's with the other's. Read in the code.

## Fix

Each datagram is now judged by its own number and uptime, against the stretches of its own sub-agent.

## Test

`Turn.IsExactWithSubAgentsOfDifferentAges` shows it. It failed when the highest uptime of a trail barred all lower ones. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
