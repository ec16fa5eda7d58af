# 1448. A restore brings a lifted ban back, though most actors have the unban on disk

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

An address was banned by hand, the witnesses were backed up, and the address was unbanned. Then the witnesses and one actor lost their disks. After the restore,
that actor ran the ban script and listed the ban as fresh, until another actor was started. This showed in 3 runs of 3.

## Cause

An actor takes the cluster's backup of the orders for current, though a restore has rolled it back. If every actor has lost its folder, nothing lifts the ban, by the code.

## Fix

None has been tried, for lack of time. After a restore, check `tallycast bans`.

## Test

`tests/open/cases/restore_revives_ban.py` is expected to fail.

## Ended in 0.7.0

Bans that only a restored register knows are suspended: [orders-in-the-register.md](../orders-in-the-register.md). The test is `Orders.BansThatOnlyARestoredRegisterKnowsWaitForAnActorsCopyOrACommand`.
