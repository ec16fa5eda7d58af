# 4301. After `apply` changes `counters_start`, publishes get 200 and are in no total

Status: same as 4101

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/counters_start_loses_saved_counts.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Set the tuning key `counters_start = 1000000` and apply. Restart the nodes one at a time, as the command asks, and publish ten packets after each.

All 80 publishes got 200, so every total should be 80. Every replica gave 10, marked fresh, and `status` found nothing. docs/configuration.md calls the key one for tests, but nothing refuses the change. It showed in 2 of 2 runs.

## Cause

`Ledger` (src/protocol/exact/ledger/ledger.cpp) begins every stream at its own node's `counters_start`, and `SendWindow` numbers updates from the publisher's. Nodes with different values do not refuse each other. It is a guess that a restarted witness then takes the lower numbers for saved, and gives receipts for them. `Settings::with_text` treats the key as ordinary tuning.
