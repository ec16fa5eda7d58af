# 131. Old folders at two or three witnesses lose saved data in silence

Status: partly fixed

## Found by

A reading of the project's records.

## How it showed

Witnesses that came back together on old copies counted as whole, and answers were fresh without the later updates.

## Cause

An old copy is a true earlier state of the folder.

## Fix

While a replica has run since the copies were made, the witnesses [learn from it](../two-lost-disks.md) that updates are missing, and wait. A missing log now shows too (bug 251), and so does a copy from another history (bug 807).

Once every replica has restarted, all bytes in the cluster equal those of an earlier moment at which the answers were right, so nothing can tell. The same holds for a log that is cut exactly at the end of a write. A restore therefore loses what was saved after the backup, and the guide says so.

Witnesses that start together wait only 40 ms for the replicas. One that is farther away or cut off shows the loss later, and other replicas' answers can be fresh until then.

## Test

The `OldCopies` cases of `tests/unit/library/lost_folders_test.cpp`.

## Cost

None.
