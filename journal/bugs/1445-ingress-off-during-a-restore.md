# 1445. An ingress that was off during a restore adds its traffic to another prefix's total

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A prefix X was added after a backup. One host was off during the restore, after which Y took X's key. The host booted with its old files, and was refused, but first saved X's packets in the total of Y, for good.

## Cause

A starting replica counts by its note `confirmed-prefixes`, so that it sees floods while no witness answers. It took the note for true, and the restore had undone the claims in it.

## Fix

[The witnesses now assign keys](../witnesses-assign-keys.md). A starting replica holds its counts inside the protocol until it has read their list, and moves them from old key to prefix to new key.

## Test

`test_an_ingress_that_was_off_during_a_restore_counts_nothing_under_another_prefix` in `tests/cluster/test_restored_keys.py`, and `tests/unit/library/held_counts_test.cpp`.

## Cost

A start takes one more read of the witnesses.

## Tried

99af5e7 held a starting replica's counts for added prefixes until the cluster had confirmed their keys, and asked the other nodes for their changes before it signalled. The total was then right.
But ordinary faults then lost counts and hid floods, as [1481](1481-held-counts-unnamed-and-lost.md) and [1482](1482-longer-change-file-taken-for-conflict.md) show, so it was undone. The counts would have to be held inside the protocol, where the holding flag and the spool cover them.
