# 1502. With 7,700 bans by hand, a lone actor confirms no unban

Status: fixed

## Found by

A lead from the outside check of the fixes to bans, followed up by a model.

## How it showed

Three unbans of three took effect, and got 504.

## Cause

A lone actor's second copy is the backup, which has 8,192 places. The bans and 512 requests came first, and left none for an unban.

## Fix

The newest 256 unbans come before the requests. Each has freed the place of its ban.

## Test

`ItHasRoomForAnUnbanBesideAnyNumberOfBans` in `tests/unit/act/storage_test.cpp`. On the real program the three unbans now get 200.

## Cost

With over 7,400 bans by hand, the backup holds fewer requests.
