# 12101. A short stall could cost a replica its real time, and then floods

Status: fixed

## Found by

Runs of `world` at full size, by a model.

## How it showed

In one run, 8 of 400 fast threads were ordinary threads throughout, on a machine that threads in real time nearly filled. Flags took up to 710 ms, and 4 floods were missed. Another run missed 80 at one replica, whose thread was not looked at. The misses were reported.

## Cause

Two rounds of Hellos that come back late count as a queue, and the thread then gives way for 10 s. Rounds can be 10 or 25 ms apart, so one stall of the host was enough.
That was read in the code and shown in the simulator. Two later runs that logged late answers had none, so it is not proved that this was what happened.

## Fix

The late rounds must span 80 ms.

## Test

`FleetRules.AStallWhileHellosAreFrequentCostsNoRealTime`, and its mutant.
