# 1037. An uptime in whole seconds thinned a flood to a tenth

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

A flood of six times the limit at a quiet router was missed.

## Cause

Its first datagram came 0.9 s earlier in its second than any before, which read as proof that those had been a backlog.

## Fix

The silence before the last step explains that much. An exporter whose uptime leaves most of its samples undated for a second is reported as `sflow_late`.

## Test

`ExporterClock.AFloodAtAQuietRouterThatCountsWholeSecondsIsAllDated` and `SflowExport.NamesAnExporterWhoseUptimeRunsTooFastToDateItsSamples`. The script that first showed it passes.

## Cost

None was measured or is expected.

## Tried

At first any undated sample counted toward that report. A sender with no clock that was often held up then read as `blind`, which failed a test on a busy machine.
