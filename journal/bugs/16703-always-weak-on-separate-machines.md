# 16703. On separate machines, a healthy cluster calls itself weakened nearly all the time

Status: open

## Found by

A model that ran 0.13.0 on 45 machines of 8 cores, with 400 replicas.

## How it showed

In a run of `kestrel-fleet` that missed nothing, all 403 nodes showed `clock_error` and `late_signals` almost throughout.

## Cause

It was not traced. The benchmark put the error of those hosts' clocks at 5 to 6 ms.

## Fix

None yet.

## Test

None. It needs separate machines.
