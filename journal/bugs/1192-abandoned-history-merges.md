# 1192. A witness accepts a folder from before a restore

Status: fixed

Release 0.7.0 ends it: see [only commands make histories](../histories-and-marks.md). The rest of this page describes 0.6.1.

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

After a restore, one witness was started on a later backup of the abandoned history. A prefix that had been added since read 107 packets as fresh, where 7 were published. Replicas exited, and did not become ready again. The guide says that such a witness exits.

## Cause

A restore keeps the cluster's identity. The check of [807](807-diverged-backup.md) fired only once both sides had dropped their bodies. Until then, repair merged them.

## Fix

The rule for trimming lets no two witnesses of one history each release an update that the other lacks. That is now checked with the identity, before a starting witness takes or serves anything.
The marks of an Identity carry how far each stream is released, and include each publisher's latest life. The answer says whether it lacks any. A witness that has forked from both others exits and names its folder.
Beside one other and an empty folder, both wait. A life's first trim is logged at once, so that a short history shows too.

The guide's restore now also gives the cluster a [new identity](1316-missed-restore-merges-histories.md), which refuses such a folder by itself. This check is for folders that were put back
without that step. No format changes: the marks' numbers were zero, which a witness of 0.5 still sends. So the check needs the new release at the starting witness and at the others.

A history shows once a witness has logged a trim in it. What a folder has beyond its last trim still counts as unsaved updates, which may be applied late. That is some tens of
milliseconds for a new life, and 200 ms or a heartbeat more for one that ran on through the backup. A third folder that is older than the fork agrees with both sides, but that takes two old folders at once.

## Test

`AbandonedHistory` in `tests/unit/library/cluster_past_test.cpp`, and `test_a_witness_exits_on_a_backup_that_a_restore_has_abandoned` in `tests/cluster/test_folders.py`.

## Cost

One more sync at each witness when a replica starts. A witness that restarts while one other is down and the third is recovering no longer serves repairs meanwhile.

## Tried

Without the prompt first trim, the cluster test, whose histories last a fraction of a second, failed three times in four.
