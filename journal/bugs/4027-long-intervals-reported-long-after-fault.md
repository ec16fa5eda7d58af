# 4027. Long intervals are reported long after a fault

Status: not a bug

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Replicas still reported `long_intervals` 20 s after the last fault.

## Cause

By the code, the report was true, and had nothing to do with the faults. The checker sends sFlow throughout, and with 100 replicas each gets a datagram only every 4 ms. A sample's interval reaches back to the datagram before it, by an uptime in whole milliseconds, so it is about 5 ms.
With a window of 20 ms and the checker's `detect_within_ms = 55`, anything over 5 ms is reported. Smaller runs send to each replica every millisecond or so. The run has not been repeated to confirm this.

## Confirmed

At a meter, with a window of 20 ms and `detect_within_ms = 55`, steady intervals of 5 ms are never reported, and those of 6 ms are for as long as they come. The report ends within 2 s of the last long interval, even one of 500 ms. So a report 20 s after a fault means that such intervals were still coming. The run with 100 replicas was not repeated.

## Test

`SureRate.LongIntervalsAreReportedOnlyWhileTheyComeAndForSecondsAfter`.
