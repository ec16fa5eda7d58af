# 6232. An upgrade brings back the limits of an undone resharding, and a flood is not flagged

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "wrong". The newest release opens all that earlier ones stored (CHANGELOG.md), and flags traffic over the limit.

Under 0.9.0, reshard, run the cluster's first `apply`, and undo the resharding. Copy a lower limit to the hosts, and reload. Restart all nodes with the new program. Send 20 times that limit.

It should be flagged, as it was before the upgrade. There was no alert in 8 s, and the replica ran by the abandoned revision 1. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fix for 4225: a restart with 0.9.0 passes.

## Cause

`is_of` in src/detector/node/apply/follower.cpp now takes a stored revision of any name with the same identity. Release 0.9.0 had passed over that file, and left it in the folders.

## Fix

A stored revision of another name holds only if it has a stamp, or the host's file names it.

## Test

`test_one_that_an_undone_resharding_left_behind_stays_unused` in tests/cluster/test_unstamped_revisions.py.

## Cost

None.
