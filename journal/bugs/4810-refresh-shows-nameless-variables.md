# 4810. During a refresh, an observer is shown variables that have no name

Status: fixed

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/refresh_shows_nameless_variables.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Declare three variables at one replica. At another, refresh once, with an observer whose `on_snapshot` goes through `variables()`.

Expected only real variables. Got three entries with an empty name, which `variable("")` accepts.

## Cause

Read in the code. `Driver::take_variables` (src/runtime/threads/driver.cpp) resizes the list first, and calls the observers after each variable that it fills in.

## Fix

The list grows by one variable at a time.

## Test

`Library.AnObserverHearsOfNewVariablesOnTheReplicasThreadAndByTheirNames` in `tests/unit/library/growth_test.cpp`.

## Cost

None.
