# 1506. A very old folder of an actor can bring a lifted ban back

Status: fixed

## Found by

A model, while it fixed [1502](1502-full-backup-confirms-no-unban.md).

## How it showed

First in a unit test, and then on the real program. The only actor lifted a ban, banned and unbanned 7,800 other prefixes, and started on
a folder from before all that. The ban was in force again.

## Cause

The backup has 8,192 places, and drops the oldest unbans first. About 7,680 fit, less one for each ban by hand that stands. It matters only if no
actor's folder has the unban.

## Fix

A lone actor confirms a ban only once the backup has it, and bans get their places first. So when it first reads a full backup, it lifts each
ban of its folder that the backup lacks and that is older than every unban there. A write that was applied in part leaves older unbans, and so
lifts nothing. If a record is spoilt, it may be a ban's: the folder is then believed unless it lacks the oldest unban too. Such a folder is a lost
disk, and the result is that of an empty one.

It remains among several actors, if one is away for all those unbans and every other that has the first of them loses its folder. They can confirm
a ban on their disks alone, so its absence from the backup proves nothing.

No whole fix is possible with a backup of bounded size. Two of three actors confirm a ban while the backup is out of reach, and one of them goes
away at once. In one history the other lifts the ban. In a second it goes away too, and the ban stands. Then the remaining actors fill the backup
with later unbans, and lose their folders. The returning actor finds the same folder and the same backup in both, and the right answers differ.
A mark in the folder that a ban has been in the backup would narrow the fault to that history. It was not built.

## Test

`tests/cluster/test_old_actor_folder_slow.py`, which fails on 0.5.0, and `Backup.AFullOneShowsWhichBansOfALoneActorWereLifted` in
`tests/unit/act/storage_test.cpp`. `KnownIssues.AFullBackupOverrulesEveryLiftedBanOfAnOldFolder` there shows what remains, and is expected to fail.

## Cost

One more pass over the backup at a lone actor's start. It was not measured.

## Tried

Replacing old unbans by a sweep as soon as the backup is full was thought through, and not built. A write that was applied in part could hold the
sweep without the bans that it must spare.

## Ended in 0.7.0

A vector of all orders seen takes the place of old unbans: [orders-in-the-register.md](../orders-in-the-register.md). The test is `Orders.AFolderOfAnyAgeRevivesNoBan`.
