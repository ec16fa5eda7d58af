# 1601. An exporter's first batch kept the sure rate huge for ten seconds

Status: fixed

## Found by

The outside check of the fixes to inputs, run by a model.

## How it showed

For about 10 s after a batching exporter's first datagram, the sure rate was thousands of times the limit. It was true, but of no use.

## Cause

A first batch is taken to reach back a minute, so that no backlog can raise an alert. The meter keeps the worst size of a fault for as long as smaller ones recur, up to 12 s.

## Fix

A reach of a minute is remembered apart from the others, and so for a second.

## Test

Since 0.7.0 a first datagram [has no interval](../stating-sflow.md), so the cause is gone. `ExporterClock.AnIntervalRunsFromOneHoldBeforeThePreviousDatagramToTheArrival` demands that, and that the second has an ordinary one.

`Batches.ALongOneRaisesTheSureRateUntilAnotherIsOverdue` replaced `Batches.TheFirstOfAnExporterRaisesTheSureRateForOnlyASecond`, and demands the opposite of a long interval.
A model that wrote neither found it right, and as strict. An interval of a minute is now stated and not guessed, so its sender may be holding another, and a lower sure rate would be false for that long.
The test has the same two bounds on the rate, and still pins the fall to 1.5 s.

## Cost

None was measured or is expected.
