# 1351. Three witnesses save onto their bare mount points

Status: fixed

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

The witnesses restarted with their disks unmounted while replicas ran, and confirmed 1,000 more packets. After a power cut, with the disks mounted, 1 was read as fresh where 1,001 were saved. No release had it.

## Cause

The fix of bug 1314 refilled three empty folders with no operator, under the identity of the real disks, which then passed for current.

## Fix

That fix is undone, so three empty folders wait.

## Test

`test_witnesses_that_start_without_their_disks_wait_for_them_though_a_replica_runs` in `tests/cluster/test_unmarked_cluster.py`.

## Cost

Bug 1314 is open again.
