# 515. Two shared meters on one variable get each other's reports

Status: fixed

## Found by

The outside check of clients, run by a model, on release 0.4.0.

## How it showed

With 70 replicas, a quota's meter was told 11 times that a key at a twentieth of the quota was over it.

## Cause

Shared reports were routed by their variable alone.

## Fix

Replicas no longer meter for each other, so each meter makes its own reports. This came with the fix for bug 94. See [many-meters](../replaced/many-meters.md).

## Test

- `ManySubscribers.EachMetersForItselfAndAdvisesAggregators` in `tests/sim/signals_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed. That test has one meter at each replica, so only the script covers two on one variable.

## Cost

`RateMeterOptions::shared` has no effect.
