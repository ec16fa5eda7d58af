# 502. A replica that is a global crashes at exit

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

Six of six clean exits crashed, and the last counts were lost.

## Cause

OpenSSL freed its global state before the replica's destructor had finished saving.

## Fix

Digests use calls that need no global state, and the signing code keeps its state to the end.

## Test

`WorksAfterOpenSslHasCleanedUp` in `tests/unit/wire/exit_test.cpp`.

## Cost

The library tells OpenSSL not to clean up at exit, which holds for the whole program.
