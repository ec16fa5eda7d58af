# 2113. A far replica behind a policer stays behind the rollups

Status: fixed

## Found by

The simulator, in seed 85210509 of c191e2c.

## How it showed

A replica 347 ms away, whose link carried 1.5 times its stream, still reported that it was behind after 26 s (P10). It adopted rollups, but 1 to 2 s late. With that setting, 12 seeds of 12 failed.

## Cause

The link drops most of each burst, and a fifth of the pages that are then fetched. The last few pages took three to five round trips.

## Fix

When a pull has nothing else to ask for, it asks up to twice more for each awaited page that has been lost before, within its pace.

## Test

`AFarReplicaBehindAPolicerKeepsUpWithLargeRollups` in `tests/sim/catch_up_test.cpp`, whose setting failed without the fix. With it, the seed caught up after 9 s, and 11 of the 12 after 7 to 17 s.
In the twelfth the replica reported something else, that its witnesses were far behind, which was not traced.

## Cost

A page that is lost once may be sent up to three times in the next round.
