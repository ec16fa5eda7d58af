# 10901. A change of the paths was taken by no node, and reported by none

Status: fixed

## Found by

A model's reading of the detector and the commands, before regions were released.

## Cause

`apply` compared each node's table, and not the `[[path]]` tables. A replica in a new region made every node refuse the change, as a region that no path joins.

## Fix

Paths, and a replica in a new region, wait for a restart. `apply` and `status` say so.

## Test

`AMapWaitsForARestartAndSoDoesAReplicaInANewRegion` in `tests/unit/service/apply_test.cpp`, and `tests/hosts/regions.py`.
