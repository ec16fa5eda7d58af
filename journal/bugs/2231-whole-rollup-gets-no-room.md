# 2231. A far replica that needs a whole rollup never gets room for it

Status: fixed

## Found by

The simulator, in seed 87125687 of 0.6.0.

## How it showed

A replica 398 ms away, whose link carried 1.5 times its stream and queued ten pages, took no rollup for the last 12 s of the run (P10). Its status said that it was behind.
With that setting, 7 draws of 27 failed.

## Cause

The replica failed to fetch one rollup, probably because its sender had dropped it, and so needed a whole one. That gets only the room that other pulls leave.
The pulls of rollups that the whole one replaces went on, though nothing led to them. By their end the next rollups were too old to be had, and asking for those took all the room for good.

## Fix

A replica ends the pull of a rollup that nothing leads to and that the whole one replaces.

## Test

`LostPages.OfRollupsThatAWholeOneReplacesLeaveItTheRoom`, and `CatchingUp.AFarReplicaBehindAShortQueueGetsRoomForAWholeRollup`, which shows it in some draws only. Both failed without the fix.
With it, the seed caught up after 7.1 s on its own draws, and the 27 draws within 11.6 s of the 15.4 allowed.

## Cost

None was seen.
