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

`Batches.TheFirstOfAnExporterRaisesTheSureRateForOnlyASecond`.

## Cost

None was measured or is expected.
