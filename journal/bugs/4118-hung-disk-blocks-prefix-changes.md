# 4118. One replica's hung disk holds up `prefixes add` for a minute

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/hung_disk_blocks_prefix_changes.py`.
Its kind is "hang", and it needs one fault.

## How it showed

Hang replica 0's disk, and add a prefix.

About 10 s at most. It takes 60 s, and then says "Changes recorded: 0" of the change that it made. It showed in 2 of 2 runs.

## Cause

`PrefixMap::commit` calls `adopt`, and so `keep`, before it answers. The command tries the next replica only after its timeout.

## Fix

[A thread of its own](../background-copies.md) writes the copy. The answer waits for it for at most 5 s, and not at all once the write has stalled.

## Test

In `tests/cluster/test_sick_folders_slow.py`, replicas with hung disks make and follow two changes of prefixes, and then a restore.

## Cost

See [the design](../background-copies.md#cost).
