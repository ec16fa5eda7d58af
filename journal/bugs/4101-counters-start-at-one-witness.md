# 4101. One witness with another `counters_start` wipes the saved totals at every node

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/counters_start_at_one_witness.py`.
Its kind is "loss", and it needs plain use of a setting that `init` writes into every cluster file.

## How it showed

Save three publishes. Restart witness 0 with its own folder and `counters_start = 1000000`. After 3 s, put the file right and restart every node in turn.

(300, 3), or a witness that refuses. Within 3 s all replicas' totals go back to (0, 0). At the end that zero is marked fresh. It showed in 2 of 2 runs. A rolling restart of all nodes with the new value kept 3 of 24 saved publishes.

## Cause

`Streams::open_other` in `ledger/streams.cpp` starts every stream at the node's own setting. The witness drops its log as duplicates, and then says that it has each stream up to 1,000,000. The others take it to be ahead, and install its empty snapshot. The setting is neither in `Layout::digest` nor in the folder's `Format`.

## Fix

A nonzero `counters_start` enters the digest that signs every frame, so nodes that differ refuse each other and say why. Each of a witness's files records it, and the witness and `check` refuse a folder that has another.
Files of release 0.9.0 did not record it, and are refused if they hold a number below the present start.

Every other field of `Tuning` was traced to its uses. Only `most_keys`, which no file can set, also changes what a frame means: a node with a lower one takes a block as empty. It enters the same digest.
Taking the setting out of the cluster file would have been simpler, but folders that were written with it need it to be read.

## Test

`tests/unit/library/counters_start_test.cpp`.

## Cost

A witness's files have version 8, which release 0.9.0 refuses. A cluster with a nonzero start must upgrade all nodes together. A start that is lowered at all nodes in the very restart that upgrades them is not noticed.
