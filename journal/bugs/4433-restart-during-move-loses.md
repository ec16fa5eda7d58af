# 4433. An exporter that restarts its numbers around a move has records doubled or lost

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/restart_during_move_loses.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

An IPFIX router sends the same datagrams to two replicas. Its domains restart their numbers one after another while `exporters move` runs.

Each record should count once. A few count twice. In a like run with restarts at random times, the records of domains that restarted between the two owners were lost. It showed in 2 of 2 runs. In the last, 3 of 2,460 packets counted twice.

## Cause

This is a guess. Within one second of export time, `FlowSequence::run_of` takes a restart for the old run. `Numbers::add` (inputs/exporter_trail.cpp) then keeps the old datagram's hash for the reused number, so the cut lacks the new one. For the loss, `judge` bars a new run that `may_precede` the old one's mark.

## Fix

A stretch ends wherever numbers do not follow, and holds its range of times too. So a datagram is listed even if its run is taken for the last one, and a number that is used again is not.

## Test

`SharedExporter.MovesExactlyWhileItsNumbersRestartWithinATickOfItsClock` shows it. It failed when the highest uptime of a trail barred all lower ones. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
