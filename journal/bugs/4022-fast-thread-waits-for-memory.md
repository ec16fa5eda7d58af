# 4022. The fast thread waits for memory

Status: partly fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A replica flags nothing for a second while its fast thread waits for memory.

## Cause

The wait is [for the lock on the address space](../address-space-lock.md#what-is-left), and remains. It was also silent, since a report waits for the fast thread. `/v1/alerts` went on giving the last state, and `/metrics` failed after 2 s, which fires a rule only after a minute.

## Fix

A report that is 1.5 s old says that the node is `stalled`, blind and stale, in `/metrics` and `/v1/alerts`. The probes fail after 2 s as before. `/v1/status` still waits, because commands act on its answer.

## Test

`Monitor.ANodeThatStandsStillIsBlindWithinTwoSecondsAndUntilItGoesOn`. The wait for memory was not reproduced.
So no test shows what is left.

## Cost

None.

## Later

A steady tick now [allocates nothing](../sieve.md#no-allocation-in-a-steady-tick), healthy or sprayed, and `Allocations` in `tests/unit/heap` counts that. A table that grows can still wait for a page. The wait was still not reproduced.

A carpet now [touches far less fresh memory](../fresh-memory.md). In one whole run of `kestrel-carpet`, two replicas still stood still for 200 and 400 ms during the first carpet. That was not traced.
