# 1354. An ingress that a restore has refused still raises alerts

Status: fixed

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

A prefix was added after the backup, an ingress missed the restore, and another prefix took the key since. A flood at the first prefix on that ingress raised an alert for the idle second one, in an answer marked fresh. Totals were right, and no ban followed. Release 0.5.1 has it too.

## Cause

Only the exact lane carries the cluster's identity, so the signals of the abandoned history still count, by key.

## Fix

[The witnesses now assign keys](../witnesses-assign-keys.md). Signals and rates carry a hash of each added prefix, and a receiver leaves out and reports a key for which it has another.

## Test

`test_an_ingress_that_a_restore_has_refused_flags_no_other_prefix` in `tests/cluster/test_restored_keys.py`, and `tests/unit/detect/key_names_test.cpp`.

## Cost

Six bytes for each record of an added prefix, and four for each slice.

## Tried

A replica that two witnesses had refused stopped counting for added prefixes, and the finder's case passed. That missed floods after an accepted loss, as [1491](1491-loss-in-one-shard-stops-counting.md) and [1492](1492-accepted-loss-lifts-ban.md) show, and was undone. A whole fix would put the identity in every signal, which changes the wire.
