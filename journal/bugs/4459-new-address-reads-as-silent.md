# 4459. A router that restarts with another source address makes its replica `blind`

Status: open

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/new_address_reads_as_silent.py`.
Its kind is "promise", and it needs plain use.

## How it showed

A router restarts, and sends to the same replica from another address.

Both are allowed. After 35 s the replica is still `blind` with `sflow_silent`, and by the code it stays so for a day. It showed in 2 of 2 runs.

## Cause

`SflowSource::place` follows a new address only if the numbers go on, so the old entry stays as a silent exporter. Read in the code.
