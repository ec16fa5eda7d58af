# 131. Old folders at two or three witnesses lose saved data in silence

Status: fixed

Release 0.7.0 ends it: see [only commands make histories](../histories-and-marks.md). The rest of this page describes 0.6.1.

## Found by

A reading of the project's records, by a model.

## How it showed

Witnesses that came back together on old copies counted as whole, and answers were fresh without the later updates.

## Cause

An old copy is a true earlier state of the folder.

## Fix

While a replica has run since the copies were made, the witnesses [learn from it](../two-lost-disks.md) that updates are missing, and wait. A missing log now shows too (bug 251), and so does a copy from another history (bug 807).

Witnesses that start together ask every replica for 600 ms, which outlasts a round trip of 500 ms. They used to ask for 40 ms, and not at all if the copies were from before any replica had run.
A replica that is starting has nothing to show, so they do not wait for it.

The rest has no fix. Once every replica has restarted, all bytes in the cluster equal those of an earlier moment at which the answers were right. The same holds for a log that is cut exactly at the end of a write. A restore therefore loses what was saved after the backup, and the guide says so.
That argument holds for three old folders, and for two beside one that stopped before the copies were made. If the third is later than both copies and has itself missed
saved updates, its folder does show that two are old. But those are also the bytes of a restore by the guide of 0.5, whose three copies are made one after another, so waiting there would stop
every such restore. It was not built. The check of [bug 1192](1192-abandoned-history-merges.md) does not help, since it needs updates on both sides of a fork, and the lost ones are on no disk.
A deliberate restore is no longer part of this bug, since it [says so](1316-missed-restore-merges-histories.md) and gets a new identity.

A replica that is cut off cannot be told from a dead one, so it shows the loss only when it returns. Waiting for it would let one dead ingress stop all saving after a power cut.
If it takes updates it then brings them back, and a spare key that was given to another prefix meanwhile has the counts of both.

## Test

The `OldCopies` cases of `tests/unit/library/lost_folders_test.cpp`, above all `FarReplicasAreHeardBeforeSavingResumes`, and `OldFolders` in `tests/unit/state/lost_updates_test.cpp`.
`TheLossIsFoundOutThoughEveryReplicaIsDead` shows what remains, and is expected to fail.

## Cost

When two or three witnesses restart together while a replica is down, saving resumes 0.6 s later.

## Tried

A wait of 1.1 s would allow for a queue as long as the distance. The simulator, which demands recovery within a second, then failed.
