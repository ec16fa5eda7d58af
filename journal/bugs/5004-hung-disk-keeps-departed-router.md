# 5004. A router that leaves an ingress with a hung disk is counted by nobody

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/hung_disk_keeps_departed_router.py`.
Its kind is "loss", and it needs one fault.

## How it showed

An owner's disk hangs. Its router is pointed at a sound replica, which is the natural remedy, and 6 s later carries a flood for 10 s.

The router moves after about 3 s. There was no flag, and 0 of 500,000 packets were counted, in 2 of 2 runs. `status` advises sending all samples to one replica, which the router does. Nothing names the disk.

## Cause

Read in the code. `Ownership::keep` (node/ownership.cpp) must write the file before an exporter is handed over. A write that fails is passed over, but one that hangs is awaited for ever.

## Fix

[A thread of its own](../background-copies.md) writes the list. Before an exporter is released, the owner waits for that write for at most 2 s, and not at all once it has stalled.

## Test

`tests/cluster/test_sick_ingress_slow.py`.

## Cost

An owner that is then restarted with its old list, while no witness answers, counts that exporter if it still gets its samples. The same holds for any old folder.
