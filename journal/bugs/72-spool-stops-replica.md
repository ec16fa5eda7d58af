# 72. A full or frozen disk stops a replica

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

On a full btrfs disk a replica died of SIGBUS at every start. While its file system was frozen, floods through it were missed.

## Cause

Each tick wrote to a spool that was mapped into memory.

## Fix

The spool is deleted. No promise rested on it. See [calls-in-order](../calls-in-order.md).

## Test

- `Library.AReplicaNeedsNoDisk` in `tests/unit/library/shards_test.cpp`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. Both scripts passed.

## Cost

Updates that a killed replica had not saved are no longer sent again after its restart.
