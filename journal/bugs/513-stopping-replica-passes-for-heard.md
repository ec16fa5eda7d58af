# 513. A stopping replica passes for a working ingress

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

Five of five floods were missed while a stop waited, and coverage read `full`.

## Cause

The replica collected nothing, but went on sending empty signals.

## Fix

A stopping replica sends no signals, so meters name it as silent. Its status says that it is stopping and not ready.

## Test

`AStoppingReplicaIsSilentAndSavesWhatIsAddedMeanwhile` in `tests/unit/library/lifetimes_test.cpp`. The finder's script passes when each of its captures has a start file of its own; as it stands, only one of them plays.

## Cost

What enters during a stop is in no rate.
