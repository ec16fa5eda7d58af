# 1093. Both directions counted twice when a router sent them port by port

Status: fixed

## Found by

The outside check of the fixes to inputs, run by a model.

## How it showed

The total was 1.83 times the traffic.

## Cause

The first fix of [1033](1033-both-directions-count-twice.md) let arrivals be only 40 samples ahead.

## Fix

They may be ahead by all that arrived in the last round of 1.25 s.

## Test

`SflowExport.CountsBothDirectionsOnceThoughTheyComeInLongRuns`. The script that first showed it passes.

## Cost

Where arrivals were ahead when their sampling is turned off, departures can be left out for up to 2.5 s.
