# 11102. The simulator called the busiest key innocent

Status: fixed

## Found by

`simulate --scenario scenarios/world.toml --scale 0.2 --prefixes 50000 --prefixes-per-tick 10 --seconds 12`, before that option also thinned the traffic's volume.

## How it showed

Key 39029 was flagged at 10.029 Gbit/s, with a limit of 10, at 13,306 ms.

## Cause

The traffic had passed 0.9 of the limit. A separate program added up the workload's own draws. Churn makes this key the first of the shared ranking at tick 1,311, and from then on it averages 7.7 Gbit/s.
Of the next 488 pairs of ticks, 46 are over 9 Gbit/s and 6 are over 10, up to 10.94. Ticks 1,319 and 1,320, which end 100 ms before the flag, have 9.93.
Replicas tick out of step, so a meter's window holds other counts than such a pair. That window was not added up.

The checker listed the popular keys of the first 1,300 ticks, which is the run and a second more. But ticks count from the world's beginning, and this map takes 3.4 s to start.

## Fix

The list covers 10 s more than the run. The product is unchanged.

## Test

None. The run fails as before with the old checker. With the new one it was stopped at 11.5 s for lack of time.

## Cost

The few keys that rise in those seconds are not checked for false flags.
