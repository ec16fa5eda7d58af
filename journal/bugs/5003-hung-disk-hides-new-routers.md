# 5003. An ingress with a hung disk counts no new router, and flags none of its floods

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/hung_disk_hides_new_routers.py`.
Its kind is "loss", and it needs one fault.

## How it showed

Two replicas take sFlow. The disk of one, which is no actor, hangs. Two more routers begin to send to it, and the second carries five times the limit for 10 s.

A flag and 500,000 packets. There was no flag and the total was 0, in 2 of 2 runs. `status` says that the counts wait "until two witnesses say which replica owns it", though all three are well. Nothing names the disk. The counts are held only in memory, and the replica can then only be killed (5009).

## Cause

Read in the code. `ExporterOwners::keep` (node/exporter_owners.cpp) writes and syncs `owned-exporters` on the one thread that settles all owners. The first new router stops that thread.

## Fix

[A thread of its own](../background-copies.md) writes the list, and `status` names a write that stalls.

## Test

`tests/cluster/test_sick_ingress_slow.py`.

## Cost

See [the design](../background-copies.md#cost).
