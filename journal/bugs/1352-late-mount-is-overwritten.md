# 1352. After disks were mounted late, the cluster does not start after the next power cut

Status: fixed

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

The witnesses restarted, and their disks were mounted a few seconds later. None exited, and `status` became healthy. After a power cut all three folders counted as damaged. Release 0.5.1 has this with two late disks.

## Cause

The witnesses refilled their bare mount points, and the guard of bug 1072 ended with their first checkpoint. They took the mount for a loss of files, overwrote the real checkpoint, and left the disk's log, whose higher number made a gap.

## Fix

A witness watches for a checkpoint that is not its own for as long as it runs, and exits when one appears. Three empty folders are no longer refilled (bug 1351).

## Test

`AFolderThatTakesThePlaceOfOneWithACheckpointEndsTheRunAndIsKept` in `tests/unit/runtime/file_disk_test.cpp`.

## Cost

One more `stat` for each write. A witness whose folder is swapped for a copy while it runs now exits and starts from that copy, where it used to write over it.
