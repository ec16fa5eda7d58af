# 4802. A replica with a lower `counters_start` gets OK for publishes that no total ever has

Status: same as 4102

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/other_counters_start_loses_saved.py`.
Its kind is "loss", and it needs plain use, with one differing line in a copy of the cluster file. A `Cluster` that a program fills in has 0 there too.

## How it showed

Run a cluster with `counters_start = 1000`. Open a replica in C from a copy of the file without that line, and publish 20 times.

Expected 20, or a refusal. All 20 gave `TALLYCAST_OK`. Another replica gives 0 as fresh, and `status` says "Nothing is wrong".

## Cause

`SendWindow` (src/protocol/exact/replica/send_window.cpp) numbers updates from the replica's own value, and the witnesses open the stream at theirs. Their digests then say that 1,000 updates are on disk, which acknowledges each of the first 1,000. The value is in neither the layout's digest (`Layout::Layout`) nor the registration. The two starts were read in the code, and the path of the acknowledgment is a guess.

## Fix

Nodes and folders with another `counters_start` are refused, as in [bug 4101](4101-counters-start-at-one-witness.md).

## Test

`tests/unit/library/counters_start_test.cpp`.

## Cost

As for that bug.
