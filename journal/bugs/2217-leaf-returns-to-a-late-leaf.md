# 2217. A leaf returns at once to the late leaf that it has left

Status: fixed

## Found by

The simulator, when other fixes changed the draws of a script.

## How it showed

A leaf of the second tier moved three times in 4 ms while a link slowed down.

## Cause

It saw the lateness a moment before the leaf above did. That one's next Welcome still called itself prompt, and so drew it back.

## Fix

A node that has left a leaf for lateness stays away for 25 ms.

## Test

`Storms/CrawlingLink.IsBypassedInTimeForAFlood/switch_false`, which failed with the draws of that day.

## Cost

None.
