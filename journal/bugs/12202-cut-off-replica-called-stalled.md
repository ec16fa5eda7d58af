# 12202. A replica that was cut off was called stalled

Status: fixed

## Found by

`world-faults`, where the 25 replicas of Singapore showed `stalled` 90 times during the cut, though they flagged all that entered there.

## Cause

Each report asks a witness for its freshness, and waits about a second if none answers. The monitor then paused for half a second more, and a report lasts for 1.5 s.

## Fix

The pause counts from the start of the last report. The weaknesses are read after that wait.

## Test

None, since it would assert a speed on real threads. `world-faults` lists each weakness that was shown.

## Cost

None.
