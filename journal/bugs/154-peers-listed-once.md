# 154. An added ingress is never asked for repairs, and a retired one still is

Status: fixed

## Found by

A reading of the project's records.

## How it showed

It was read in the code.

## Cause

The list of peers was made once, at the start.

## Fix

A node that takes updates makes it again every 300 ms.

## Test

`FollowTheReplicasThatAreAddedAndRetired` in `tests/unit/sync/follower_test.cpp`.

## Cost

None.
