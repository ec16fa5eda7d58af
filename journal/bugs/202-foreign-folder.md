# 202. A new cluster takes over the totals of another cluster's folder

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

One host still had a trial's folder. The new cluster gave the trial's totals as fresh.

## Cause

Nothing tied a folder to a cluster file, so one full folder beside two empty ones passed for two replaced disks.

## Fix

A cluster file has a random `name`, and every file of a folder records it. A witness refuses a folder whose name differs, and having none is a difference too, since the trial may have run an earlier release. The name is in no digest, and clusters of earlier releases keep having none.

## Test

`AFolderOfAnotherNameIsRefusedAndLeftAlone` in `tests/unit/library/cluster_past_test.cpp`.

## Cost

Disk version 4 has the name. A cluster file that is made anew for old folders needs the old name, which the refusal prints.
