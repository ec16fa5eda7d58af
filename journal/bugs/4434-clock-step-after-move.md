# 4434. A router's clock that is set back after a handover hides all of its traffic for up to a minute

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/clock_step_after_move.py`.
Its kind is "loss", and it needs one fault.

## How it showed

An IPFIX router gets a new owner. Six seconds later its clock is set back by 30 s.

All records should count. Nearly all of the next 22 s are in no total and no rate. `sflow_shared` is reported. It showed in 2 of 2 runs. In the last, 1,092 of 1,092 packets were lost.

## Cause

`may_precede` (inputs/exporter_trail.cpp) bars every datagram whose time is up to 60 s before an unmet mark, although its numbers go on from those that this owner has counted. Read in the code.

## Fix

Each datagram is now judged by its own number and uptime, against the stretches of its own sub-agent.

## Test

`Turn.LeavesNothingBehindThatBarsAClockWhichIsSetBack` shows it. It failed when the highest uptime of a trail barred all lower ones. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
