# 4801. Raising `counters_start` and restarting wipes the saved totals, and the answers are fresh

Status: same as 4101

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/raised_counters_start_drops_totals.py`.
Its kind is "loss", and it needs plain use of a setting that the manual lists "for tests and measurements".

## How it showed

Save 20 publishes. Stop all nodes cleanly. Change `counters_start` from 0 to 100000 in the one cluster file. Start all nodes.

Expected a total of 20, or a refusal to start. Got 0, marked fresh, and `status` says "Nothing is wrong". The replica has a folder, and its mark does not expose the loss.

## Cause

The `Ledger` constructor (src/protocol/exact/ledger/ledger.cpp) starts every stream at the file's present `counters_start`, and no folder records the value that it was written with. That was read in the code. That the log's updates then pass for duplicates is a guess.

## Fix

Nodes and folders with another `counters_start` are refused, as in [bug 4101](4101-counters-start-at-one-witness.md).

## Test

`tests/unit/library/counters_start_test.cpp`.

## Cost

As for that bug.
