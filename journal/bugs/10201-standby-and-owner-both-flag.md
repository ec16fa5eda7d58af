# 10201. An owner and its standby can both flag a router

Status: fixed

## Found by

A model that read the code while it fixed [4408](4408-old-folder-two-owners.md).

## How it showed

An owner stops cleanly, and lends its router to its standby. It starts again while two witnesses are down. Both replicas then signal the router, and 0.7 of the limit is flagged. So does a standby that is cut off from the witnesses while its owner takes the router back, and an owner that runs through a forced move and reaches only switches.

## Cause

With no answer from the witnesses, a replica signalled whatever its revision declared. A loan changes no revision.

## Fix

The fast lane [tells a replica of its rivals](../rival-owners.md).

## Test

`test_nor_does_one_that_starts_with_no_witnesses_while_its_standby_counts` judges the flags, and fails on 0.10.0. The `Owners.NorDoes...` tests count each packet's signals.
