# 4121. A replica with a hung disk stops for good in a restore, without exiting

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/hung_disk_misses_restore.py`.
Its kind is "hang", and it needs one fault, and a restore.

## How it showed

Hang replica 2's disk, and add a prefix. The replica still saves. Restore a backup.

It starts again, as it does on a hung disk if no prefix was added. It answers no call for 20 s, and its process stays. It showed in 2 of 2 runs.

## Cause

`PrefixMap::stop` joins the thread that is stuck in `keep` (see 4110), after the inputs and the HTTP server have stopped.

## Fix

[A thread of its own](../background-copies.md) writes the copy, and a node that stops or starts again leaves that thread behind.

## Test

In `tests/cluster/test_sick_folders_slow.py`, replicas with hung disks make and follow two changes of prefixes, and then a restore.

## Cost

See [the design](../background-copies.md#cost).
