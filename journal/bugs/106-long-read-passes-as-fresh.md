# 106. A long read stops the ticks and passes as fresh

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A read of 2 million keys took 80 ms, and was fresh without what had been saved 70 ms earlier.

## Cause

It held the replica's lock throughout, and took its age at the start.

## Fix

A read of over 16,384 keys lets ticks pass between its parts, and takes its age at the end. See [calls-in-order](../calls-in-order.md).

## Test

- `Library.ALongReadIsOfOneInstantHasTheAgeOfItsReturnAndLetsTicksPass` in `tests/unit/library/tick_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

Nothing is merged during such a read, and one that outlasts the bound is stale.
