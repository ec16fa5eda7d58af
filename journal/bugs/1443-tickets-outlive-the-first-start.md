# 1443. Tickets outlive the first start, so `found` later founds a cluster that has run

Status: fixed

Release 0.7.0 ends it: see [only commands make histories](../histories-and-marks.md). The rest of this page describes 0.6.1.

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

`found` was interrupted and the cluster began all the same, or `cluster/` was replaced by a copy from before the first start. Later the witnesses started with their disks unmounted, and a script ran `found`. The total was a fresh 0 where 1,000 were saved.

## Cause

Since the fix of bug 1353 the tickets were used up 2 s after the witnesses had been told to begin, and nothing else said that the cluster had run.

## Fix

`found` uses up a shard's tickets just before it first tells the witnesses, and still repeats that until they have begun. Before that it asks every node. If one has run, it only removes the tickets. The guide now has the copy made after `found`.

What stays open is a copy with tickets, when every node has restarted and all three disks of a shard are missing.

## Test

`test_the_tickets_are_gone_before_the_cluster_begins_so_found_may_be_cut_short` and `test_the_tickets_of_a_copy_do_not_found_a_cluster_whose_replica_has_run` in `tests/cluster/test_unmarked_cluster.py`. `tests/open/cases/founding_and_mounts.py copied_tickets` shows the rest, and is expected to fail.

## Cost

If `found` is killed and witness 0 also restarts within the next 2 s, the cluster begins only with `accept-loss`. A second `found` says so.

## Tried

Asking the nodes was built and run, and does not help once all have restarted. If their disks are missing too, `found` then sees just what it sees at a true first start from a copied folder, so it cannot tell the two apart. Binding the tickets to their inodes was weighed on paper: it would refuse everyone who moves the folder between `init` and `found`.
