# 131. Old folders at two or three witnesses lose saved data in silence

Status: partly fixed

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
A replica that is cut off cannot be told from a dead one, so it shows the loss only when it returns. Waiting for it would let one dead ingress stop all saving after a power cut.

## Test

The `OldCopies` cases of `tests/unit/library/lost_folders_test.cpp`, above all `FarReplicasAreHeardBeforeSavingResumes`, and `OldFolders` in `tests/unit/state/lost_updates_test.cpp`.
`TheLossIsFoundOutThoughEveryReplicaIsDead` shows what remains, and is expected to fail.

## Cost

When two or three witnesses restart together while a replica is down, saving resumes 0.6 s later.

## Tried

A wait of 1.1 s would allow for a queue as long as the distance. The simulator, which demands recovery within a second, then failed.
