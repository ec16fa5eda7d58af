# 1101. A long local read never returns when the replica is stopped

Status: fixed

## Found by

An outside check of the library, run by a model.

## How it showed

One thread read over 16,384 keys in a loop while another called `stop`. In five of six runs the reader hung for good, within 55 stops.

## Cause

A long read waits for the replica's next turn between its parts. With everything saved, `stop` ended that thread with no further turn, and woke nobody.

## Fix

`stop` wakes the reader, which then finishes without waiting.

## Test

`Library.ALongReadReturnsWhenItsReplicaStops` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

None.
