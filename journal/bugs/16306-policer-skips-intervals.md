# 16306. `admit` lets a whole flood through if its counts have intervals

Status: fixed

## Found by

A model that tested the library of 0.13.0 as its user.

## How it showed

A gateway marked each batch with an interval of 20 ms, or overflowed its adder under a tick of 20 ms. Of five times the limit, 4.4 to 5.0 passed.

## Cause

Gauges skipped counts that span over three bins.

## Fix

A count is spread evenly over its interval, and read as late as [a far ingress's](16108-far-ingress-is-never-policed.md). That is an estimate, but there is a reading only while the judge has proof that the limit is passed. The tester's two scripts then admitted 1.01 and 1.06 times the limit. Intervals of over 300 ms are still skipped, since they say nothing of the present.

## Test

`Policing.HoldsAFloodWhoseCountsAreVagueOrThinned`, which failed before the fix.
