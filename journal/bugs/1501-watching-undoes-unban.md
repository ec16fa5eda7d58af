# 1501. Rules that ban nothing for a while undo an unban

Status: fixed

## Found by

A lead from the outside check of the fixes to bans, followed up by a model.

## How it showed

A flood was unbanned, and the outputs were taken out of the rules for 14 s. When they were put back, the same flood was banned again. So it was with
`alert_only`, and after 6 s if the actors restarted meanwhile.

## Cause

An actor proved no floods where it could ban none. It lost the date at which the flood had begun, and took it for the next.

## Fix

A flood that has been unbanned is proved and wished for under any rules. The wish is void, and only keeps the date.

## Test

`tests/cluster/test_unbans_slow.py`, and `WatchingForAWhileUndoesNoUnbanAndSparesNoLaterFlood` in `tests/unit/act/orders_test.cpp`.

## Cost

While such a flood lasts, its prefix is looked at ten times a second, as if it could be banned.
