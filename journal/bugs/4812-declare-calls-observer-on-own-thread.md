# 4812. `declare` calls observers on the caller's thread

Status: fixed

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/declare_calls_observer_on_own_thread.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Give a replica an observer, and grow a variable.

Expected `on_snapshot` on the replica's thread. It ran inside `declare`. An observer with state of its thread then loses the jump.

## Cause

Read in the code. `ReplicaDriver::grow` (src/runtime/threads/replica_driver.cpp) runs under `Loop::call_out`, and calls the observers there.

## Fix

The caller leaves the whole growth to the replica's thread, and waits for it. Telling the observers later would have let them see a new key before `on_snapshot`.

## Test

`Library.AnObserverHearsOfNewVariablesOnTheReplicasThreadAndByTheirNames` in `tests/unit/library/growth_test.cpp`.

## Cost

A growth waits for one turn of that thread.
