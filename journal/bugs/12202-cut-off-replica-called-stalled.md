# 12202. A replica that was cut off was called stalled

Status: fixed

## Found by

`world-faults`, where the 25 replicas of Singapore showed `stalled` 90 times during the cut, though they flagged all that entered there.

## Cause

Each report asks a witness for its freshness, and waits about a second if none answers. The monitor then paused for half a second more, and a report lasts for 1.5 s.

## Fix

The pause counts from the start of the last report. The weaknesses are read after that wait.
In one more run, on a disturbed host, `stalled` showed 5 times, all in the first 3 s of the cut.

Now another thread asks the witness. A report waits 700 ms for that at most, and then gives the last answer with its present age.

## Test

`Monitor.ReportsGoOnWhileNoWitnessAnswers`. `world-faults` was not run again.

## Cost

One more thread at each replica.
