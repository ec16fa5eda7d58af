# 4436. A router whose clock was once ahead loses 3 s when it turns to another replica

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/clock_step_before_move.py`.
Its kind is "loss", and it needs one fault.

## How it showed

An IPFIX router's clock is corrected by an hour. Later the router pauses for a second, and turns to another replica.

Nothing should be lost. All records until the handover are in no total. It showed in 2 of 2 runs. In the last, 101 of 1,116 packets were lost.

## Cause

As in 4430. Read in the code.

## Fix

Each datagram is now judged by its own number and uptime, against the stretches of its own sub-agent.

## Test

`Turn.IsExactThoughTheClockWasOnceHigher` shows it. It failed when the highest uptime of a trail barred all lower ones. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
