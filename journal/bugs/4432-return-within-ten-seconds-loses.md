# 4432. A router loses seconds when it turns to a replica that had copies of its datagrams shortly before

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/return_within_ten_seconds_loses.py`.
Its kind is "loss", and it needs plain use.

## How it showed

An sFlow router sends to both replicas for a moment, then only to its owner, and 8.5 s later only to the other.

Nothing should be lost. The first 1.5 s after the turn are in no total. It showed in 2 of 2 runs. In the last, 66 of 679 packets were lost.

## Cause

`ExporterGate::hear` clears all that is set aside, however new, once the oldest part is 10 s old. Read in the code.

## Fix

Datagrams are kept singly, and none is dropped while it is undecided.

## Test

`Turn.IsExactSoonAfterSomeCopies` shows it. It failed when the backlog was cleared as its oldest datagram became 10 s old. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
