# 4101. One witness with another `counters_start` wipes the saved totals at every node

Status: open

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/counters_start_at_one_witness.py`.
Its kind is "loss", and it needs plain use of a setting that `init` writes into every cluster file.

## How it showed

Save three publishes. Restart witness 0 with its own folder and `counters_start = 1000000`. After 3 s, put the file right and restart every node in turn.

(300, 3), or a witness that refuses. Within 3 s all replicas' totals go back to (0, 0). At the end that zero is marked fresh. It showed in 2 of 2 runs. A rolling restart of all nodes with the new value kept 3 of 24 saved publishes.

## Cause

`Streams::open_other` in `ledger/streams.cpp` starts every stream at the node's own setting. The witness drops its log as duplicates, and then says that it has each stream up to 1,000,000. The others take it to be ahead, and install its empty snapshot. The setting is neither in `Layout::digest` nor in the folder's `Format`.
