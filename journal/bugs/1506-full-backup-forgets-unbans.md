# 1506. A very old folder of the only actor can bring a lifted ban back

Status: open

## Found by

A model, while it fixed [1502](1502-full-backup-confirms-no-unban.md).

## How it showed

In a unit test alone. A table with one ban was merged with the backup of a later one, in which that ban and 8,192 other prefixes had been unbanned.
The ban was in force.

## Cause

The backup has 8,192 places, and drops the oldest unbans first. About 7,680 fit, less one for each ban by hand that stands. It matters only if no
actor's folder has the unban.

## Fix

None yet. An empty folder is safe, since the backup has every ban that stands.

## Test

`KnownIssues.AFullBackupOverrulesEveryLiftedBanOfAnOldFolder` in `tests/unit/act/storage_test.cpp`, which is expected to fail.

## Cost

None.

## Tried

Two fixes were thought through, and neither was built. One takes an old ban that the backup lacks for lifted, and the other replaces old unbans by a
sweep as soon as the backup is full. A write to the backup can be applied in part or be spoilt by a second writer, and either fix would then lift a
confirmed ban.
