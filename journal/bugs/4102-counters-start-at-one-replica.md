# 4102. A replica with a lower `counters_start` gets 200 for publishes that never count

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/counters_start_at_one_replica.py`.
Its kind is "loss", and it needs plain use of the same setting.

## How it showed

Run a cluster with `counters_start = 1000000`. Restart one replica with the default, and publish five times there.

Five counts, or a refusal. All five get 200, another replica reads a fresh (0, 0), and the publisher reports no problem. It showed in 2 of 2 runs.

## Cause

`Ledger::accept` drops the updates as duplicates. `Digests::send` still tells their stamps, with disks that stand at 1,000,000, and `SendWindow::acknowledge` takes that for saved. It does not check that a disk is no further than what it has sent.

## Fix

Nodes and folders with another `counters_start` are refused, as in [bug 4101](4101-counters-start-at-one-witness.md).

## Test

`tests/unit/library/counters_start_test.cpp`.

## Cost

As for that bug.
