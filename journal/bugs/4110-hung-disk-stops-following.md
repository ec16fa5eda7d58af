# 4110. A replica with a hung disk stops taking changes of prefixes, and says that all is well

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/hung_disk_stops_following.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Hang replica 2's disk. Add two prefixes, one after the other, and publish to the second.

(1500, 1) at replica 2. It answers 404, "not tracked; its first address counts for 10.0.1.0/24". It is ready, and lists no problem. It showed in 2 of 2 runs. Its inputs use the same old table.

## Cause

`PrefixMap::adopt` calls `keep`, which syncs the copy, on the only thread that follows the register, and holds `adopting_` meanwhile.

## Fix

[A thread of its own](../background-copies.md) writes the copy, and `status` reports a write that has not ended after 5 s.

## Test

In `tests/cluster/test_sick_folders_slow.py`, replicas with hung disks make and follow two changes of prefixes, and then a restore.

## Cost

See [the design](../background-copies.md#cost).
