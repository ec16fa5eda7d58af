# 5011. A prefix that was added while a replica's disk was full is never stored there, and nothing reports it

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/full_disk_never_stores_prefixes.py`.
Its kind is "promise", and it needs several faults.

## How it showed

Add a prefix while an ingress's disk is full. 15 s after it has room again, restart it while the witnesses are down. Flood an old prefix and the new one.

Two flags. Only the old prefix was flagged, in 2 of 2 runs, though two other replicas could have lent the change. `status` had shown no problem.

## Cause

Read in the code. `PrefixMap::keep` (node/prefix_map.cpp) logs one line and never tries again. `starting_prefixes` (node/prefix_api.cpp) borrows only if the file is missing or empty. 4321 is the same mistake for revisions.

## Fix

[A thread of its own](../background-copies.md) writes the copy, tries again twice a second, and reports the failure until it succeeds.

## Test

In `tests/cluster/test_sick_folders_slow.py`, a replica starts alone with a prefix that was added while its disk failed.

## Cost

See [the design](../background-copies.md#cost).
