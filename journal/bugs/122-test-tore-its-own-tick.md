# 122. Counts added while the first thread was stuck seemed never to arrive

Status: fixed

## Found by

CI.

## How it showed

`Dates.SignalsLeaveWhileTheFirstThreadIsStuckAndItsCountsAreKept` waited a minute for two totals to be equal, under the thread sanitizer.

## Cause

The test was wrong, and no count was lost. Its hook looked at `is_stuck` again for each of 10,000 keys, so a tick in which the first thread came free added to the low keys only. The test then demanded that the lowest and highest key be equal.

A copy of the test that also counted its own adds for each key ran 40 times under the thread sanitizer, on busy cores. In 9 runs the hook had added once more to key 1 than to the last key, which would have failed the old check. In all 40, every one of the 10,000 totals equalled the adds.

## Fix

The hook reads the flag once. The check is now stricter: every key must equal the number of ticks exactly, where it was two keys within one tick. The waits and the load are unchanged.

## Test

The same test.

## Cost

None was measured or is expected.
