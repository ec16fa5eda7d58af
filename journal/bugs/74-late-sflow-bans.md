# 74. A backlog of sFlow flags and bans a host under its limit

Status: fixed

Release 0.7.0 ended it at its root: see [stating-sflow](../stating-sflow.md#intervals). The rest describes earlier releases.

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A host at 0.7 of its limit was blackholed after the exporter's path ran at half speed for 4 s and caught up. One second of samples that came within 100 ms raised an alert at 0.3.

## Cause

Samples were dated by the tick that read them.

## Fix

Samples are dated by their exporter's uptime, and the meter judges by those dates. That cures a delay on the path. An exporter that itself holds samples, and stamps them as it sends them over 100 ms, still raises an alert, because only the first 10 ms of datagrams are spread over its pause. See [dating-inputs](../dating-inputs.md).

Since the fix of [1215](1215-paced-batches-pass-for-lulls.md), an exporter that always batches no longer does, if its batches rush or come each second. What is left is one that streams and then holds a batch,
and one that paces every batch at another period. The second is the same as traffic that visits that router, and is reported as `sflow_slow_batch` too.

## Test

- `test_a_backlog_is_counted_and_neither_flagged_nor_banned` in `tests/cluster/test_sflow.py`
- `ExporterClock.NoBacklogReadsAsMoreThanItWas` in `tests/unit/ingest/exporter_clock_test.cpp`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. The script for the ban passed. The script for the alerts was not judged in two runs, because its exporter's uptime is only a count of datagrams. With the true time of sending as the uptime, it showed: 8 of 8 prefixes at 0.3 of the limit were flagged.

What is left has its script in tests/open.

## Tried

Taking an eighth of the pause for the batch, and dating it only up to the earlier pace, was built and run. The script then flagged 0 of 8 prefixes. But of a flood that followed a lull, only 13% of the first 30 ms
entered a rate, which breaks P8 the other way, so it was undone.

No fix is possible. In one history a router holds 900 ms of samples at 0.3 of the limit, and sends them with the next 100 ms of samples in those 100 ms. In the other it has no traffic for 900 ms, and then a flood of 3 times the limit for 100 ms.
A sample has no time of its own, so the datagrams, their uptimes, pools and arrivals are all the same. P8 forbids a flag in the first, and demands one within 50 ms in the second.

The flag is raised, and the replica that gets the samples now reports `sflow_slow_batch`, as it did in a run of the script. `ExporterClock.WhatFollowsALullIsDatedInTimeForAFlagAndIsInDoubtIfItIsFaster` tests both.
The finder's script for the alerts is still not judged, for the same reason as before.

Nor is a fix possible for a queue that builds and drains within one step of an uptime in whole seconds. It gives the same datagrams at the same times as a dip and then a short flood, so it is flagged. A ban needs more.
That is why the cluster test's case `[0.3-at_half_speed-1000]` fails if its own sender starves, as in 2 of 18 runs on busy cores, and why CI runs it alone. In simulated time, starved senders read as over 5 times their rate
in up to 149 of 200 runs with whole seconds, and none of 2,400 as over 2.2 times with milliseconds. `ExporterClock.KnownIssueNorOneThatBuildsAndDrainsWithinAWholeSecond` is expected to fail.

## Cost

Inputs have a thread of their own. An exporter with a coarse uptime, or none, proves less.
