# 4430. A router that has ever restarted loses 3 s when it turns to another replica

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/move_after_reboot_loses.py`.
Its kind is "loss", and it needs plain use.

## How it showed

An sFlow router restarts. Later it turns from one replica to the other.

Nothing should be lost. All samples until the handover are in no total. It showed in 2 of 2 runs. In the last, 43 of 421 packets were lost.

## Cause

`Heard::highest_uptime_ms` in `ExporterGate::hear` is the highest of all runs, and never falls. So `unheard_from` is above every new uptime. Read in the code.

## Fix

Each datagram is now judged by its own number and uptime, against the stretches of its own sub-agent.

## Test

`Turn.IsExactThoughTheClockWasOnceHigher` shows it. It failed when the highest uptime of a trail barred all lower ones. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
