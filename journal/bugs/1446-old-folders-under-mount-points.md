# 1446. Late mounts leave old folders under the mount points, which later pass for the real ones

Status: fixed

Release 0.7.0 ends it: see [only commands make histories](../histories-and-marks.md). The rest of this page describes 0.6.1.

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

Two witnesses had each once started before their disks were mounted. After a later power cut all three disks were late. The cluster started, gave a fresh 1 where 1,001 were saved, and confirmed a publish onto the bare mount points.

## Cause

A witness refills its bare mount point, and exits at the mount. The whole folder stayed under the mount, and grew old there.

## Fix

A witness that finds its folder hidden by a mount creates the file `covered` in the hidden folder, through the descriptor that it still has. No witness starts on a folder with that file: it exits, and says to mount the disk. Nothing is deleted, since the hidden folder may have the only copy of an update. A folder that was moved away or unmounted is not marked.

What stays open is a witness that does not run when the disk is mounted.

## Test

`tests/cluster/test_late_mounts.py`. `tests/open/cases/founding_and_mounts.py stopped_for_the_mount` shows the rest, and is expected to fail.

## Cost

Such a witness is down until its disk is mounted. If the disk is lost, an operator must empty the folder first.

## Tried

The mark was built and run, and needs a witness that has the folder open at the mount. One that starts later cannot reach under the mount without the privilege to mount. At the next start without the disks, those folders are exactly the old copies of [bug 131](131-old-folders.md).
