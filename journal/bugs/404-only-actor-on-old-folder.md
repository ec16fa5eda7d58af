# 404. The only actor loses confirmed bans on an old folder

Status: fixed

## Found by

The outside check of recorded histories, run by a model.

## How it showed

In three random records, the only actor restarted on an old folder and lost bans by hand.

## Cause

That of [705](705-old-file-overwrites-backup.md), and once that of [751](751-order-on-one-disk.md).

## Fix

Theirs.

## Test

`test_confirmed_orders_outlast_an_old_folder_of_the_only_actor` in `tests/cluster/test_orders.py`.

## Cost

The only actor now confirms an order only once the backup has it.
