# 5010. After a moment with a full disk, a replica's list of exporters is gone until its owners next change

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/full_disk_never_stores_owners.py`.
Its kind is "promise", and it needs several faults.

## How it showed

An ingress's disk is full for 4 s while a second router appears. 15 s after it has room again, restart it while the witnesses are down. Flood through its first router.

A flag. There was none, in 2 of 2 runs. With the one fault alone, `status` still said "No space left on device" 15 s after the disk had room.

## Cause

Read in the code. `ExporterOwners::keep` deletes the file when a write fails. `Ownership::keep` has already noted the list as kept, and writes only after the next change.

## Fix

[A thread of its own](../background-copies.md) writes the list, and tries again twice a second.

## Test

`tests/cluster/test_sick_ingress_slow.py`.

## Cost

While the disk stays full, the folder has no list.
