# 107. A replica in C cannot learn of added or retired ingresses

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

Answers were fresh with four added ingresses dead, and stale for good with three of five retired.

## Cause

C had no call to reload, and a publisher that the cluster file lacked did not count.

## Fix

`tallycast_reload` is new, and any publisher that has been heard in this run counts. See [missing-publishers](../missing-publishers.md).

## Test

- `CApi.AReloadTakesInRetiredAndAddedReplicas` in `tests/unit/library/c_api_test.cpp`
- `CApi.ReplicasThatWereAddedAndDiedAreMissedBeforeAnyReload` in `tests/unit/library/c_api_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

A C program must make that call after each such change.
