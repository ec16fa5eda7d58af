# 5009. With a hung disk, SIGTERM leaves a replica half stopped for ever

Status: open

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/hung_disk_ignores_sigterm.py`, also with `lines`.
Its kind is "hang", and it needs one fault.

## How it showed

The replica's folder hangs, in a cluster that only watches. Or only the file of JSON lines hangs. One flood comes. Send SIGTERM.

An exit within 60 s. After 70 s the process was still there and no longer answered HTTP, in 2 of 2 runs for each disk.

## Cause

Read in the code. The destructors of `AttackHistory`, `PacketStore` and `Actions::Actor` join their writers with no limit. So do `ExporterOwners` and `PrefixMap::stop`, and `RevisionFollower::stop` waits for a lock that is held during a write. Only `MarkFile::close` gives up. 4121 is the same wait in a restore.
