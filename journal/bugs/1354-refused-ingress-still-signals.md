# 1354. An ingress that a restore has refused still raises alerts

Status: open

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

A prefix was added after the backup, an ingress missed the restore, and another prefix took the key since. A flood at the first prefix on that ingress raised an alert for the idle second one, in an answer marked fresh. Totals were right, and no ban followed. Release 0.5.1 has it too.

## Cause

Only the exact lane carries the cluster's identity, so the signals of the abandoned history still count, by key.

## Fix

None. It ends when the ingress gets the cluster's files and restarts. The refused replica can also flag its own idle prefix, in an answer marked stale, when the prefix that took the key is flooded elsewhere.

## Test

`tests/open/cases/refused_replica_signals.py`, which is expected to fail.

## Cost

None.

## Tried

A replica that two witnesses had refused stopped counting for added prefixes, and the finder's case passed. That missed floods after an accepted loss, as [1491](1491-loss-in-one-shard-stops-counting.md) and [1492](1492-accepted-loss-lifts-ban.md) show, and was undone. A whole fix would put the identity in every signal, which changes the wire.
