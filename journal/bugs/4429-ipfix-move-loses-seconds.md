# 4429. Nearly every IPFIX router that turns to another replica loses 3 s

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/ipfix_move_loses_seconds.py`.
Its kind is "loss", and it needs plain use.

## How it showed

A router that sends steadily, to one replica at a time, turns to the other in the middle of a second.

Nothing should be lost. All records until the handover are in no total. `sflow_shared` shows for 10 s. It showed in 2 of 2 runs. In the last, 37 of 390 packets were lost.

## Cause

`unheard_from` (node/ownership.cpp) is the highest time of export plus 1 ms. That time counts whole seconds, so the new owner's first datagram is below it, and `ExporterGate::open` clears all that is set aside. By the code, sFlow with an uptime in seconds does the same. Read in the code.

## Fix

Each datagram is now judged by its own number and uptime, against the stretches of its own sub-agent.

## Test

`Turn.IsExactInTheMiddleOfATickOfTheClock` shows it. It failed when the highest uptime of a trail barred all lower ones. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
