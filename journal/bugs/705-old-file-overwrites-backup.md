# 705. An actor's old `bans` file overwrites the backup

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

An actor started on an old folder. A confirmed ban was lost, and a lifted one came back.

## Cause

The backup was read once in a board's life, and had neither stamps nor unbans, so the leader could only overwrite it.

## Fix

Every record in the backup has its stamp, in bits that were spare, and unbans are kept there too. It is read at every start and before every write,
and merges like another actor's board. Records keep their places, so a second writer spoils only what both are changing. When the board forgets its
oldest unbans, one sweep takes their place, so an old board cannot revive their bans.

## Test

`test_confirmed_orders_outlast_an_old_folder_of_the_only_actor` in `tests/cluster/test_orders.py`, and `ItOverrulesOlderOrdersOnlyAndMovesNoRecord`
and `ItAndTheBoardForgetTheOldestUnbansAndStillOverruleTheirBans` in `tests/unit/act/storage_test.cpp`. The finder's script now passes.

## Cost

A starting actor waits up to 2 s for the backup before it acts. The backup has 8,192 places, and bans go first, so an unban can be crowded out of it
by that many later orders and bans.
