# 74. A backlog of sFlow flags and bans a host under its limit

Status: partly fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A host at 0.7 of its limit was blackholed after the exporter's path ran at half speed for 4 s and caught up. One second of samples that came within 100 ms raised an alert at 0.3.

## Cause

Samples were dated by the tick that read them.

## Fix

Samples are dated by their exporter's uptime, and the meter judges by those dates. That cures a delay on the path. An exporter that itself holds samples, and stamps them as it sends them over 100 ms, still raises an alert, because only the first 10 ms of datagrams are spread over its pause. See [dating-inputs](../dating-inputs.md).

## Test

- `test_a_backlog_is_counted_and_neither_flagged_nor_banned` in `tests/cluster/test_sflow.py`
- `ExporterClock.NoBacklogReadsAsMoreThanItWas` in `tests/unit/ingest/exporter_clock_test.cpp`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. The script for the ban passed. The script for the alerts was not judged in two runs, because its exporter's uptime is only a count of datagrams. With the true time of sending as the uptime, it showed: 8 of 8 prefixes at 0.3 of the limit were flagged.

What is left has its script in tests/open.

## Tried

Only on paper. Such a batch is the same datagrams as a lull and then a flood, which must be flagged. Taking it for a backlog up to the router's earlier pace, and reporting that, is left to try. It would delay a flood that comes in pulses.

## Cost

Inputs have a thread of their own. An exporter with a coarse uptime, or none, proves less.
