# 1402. Own totals converge late under loss when a second aggregator sends

Status: fixed

## Found by

CI, in `LossyRollups`, after other changes had redrawn the simulator's faults.

## How it showed

At 15% loss in long runs, 2 of 12 fresh seeds took 1.5 and 2.0 s to converge, against a bound of 1 s.

## Cause

A replica waited for no good reason in three places. A rollup that its sender had abandoned held up the fetching of another sender's. Adopting a replaced sender's last rollup began the wait for its successor's anew. And a rollup that had lost its head with more than a train of pages was not fetched until its sender's word came.

## Fix

A sender holds up others only while it answers. A multicast rollup waits for the followed sender's at most once. One that has mostly arrived is fetched when it has been quiet for 150 ms and two timeouts.

## Test

`tests/unit/sums/rollup_intake_test.cpp` covers the first. `tests/sim/lossy_rollups_test.cpp` is unchanged. With 16 seeds at each of its two jitters, all converged within 1 s. The slowest took 989 ms, so the margin is thin.

## Cost

A replica may fetch pages that a later multicast would have brought. That was not measured.
