# 5009. With a hung disk, SIGTERM leaves a replica half stopped for ever

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/hung_disk_ignores_sigterm.py`, also with `lines`.
Its kind is "hang", and it needs one fault.

## How it showed

The replica's folder hangs, in a cluster that only watches. Or only the file of JSON lines hangs. One flood comes. Send SIGTERM.

An exit within 60 s. After 70 s the process was still there and no longer answered HTTP, in 2 of 2 runs for each disk.

## Cause

Read in the code. The destructors of `AttackHistory`, `PacketStore` and `Actions::Actor` join their writers with no limit. So do `ExporterOwners` and `PrefixMap::stop`, and `RevisionFollower::stop` waits for a lock that is held during a write. Only `MarkFile::close` gives up. 4121 is the same wait in a restore.

## Fix

The copies in a node's folder have [threads that it can leave behind](../background-copies.md). An actor's threads use too much of the node for that, so a watchdog limits the whole end of a run.
After 45 s it ends the process, with the status that its saved counts have earned. After a restore it waits 15 s, and then replaces the process with a new run of the same command.

## Test

`tests/cluster/test_hung_actor_ends_slow.py`.

## Cost

A script that still runs by then is left as a kill would leave it, and may be run again.
