# 1354. An ingress that a restore has refused still raises alerts

Status: open

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

A prefix was added after the backup, an ingress missed the restore, and another prefix took the key since. A flood at the first prefix on that ingress raised an alert for the idle second one, in an answer marked fresh. Totals were right, and no ban followed. Release 0.5.1 has it too.

## Cause

Only the exact lane carries the cluster's identity, so the signals of the abandoned history still count, by key.

## Fix

None. It ends when the ingress gets the cluster's files and restarts.

## Test

`tests/open/cases/refused_replica_signals.py`, which is expected to fail.

## Cost

None.

## Tried

Nothing, for lack of time.
