# 16204. A scan under one low limit kept every host's alert from ending

Status: fixed

## Found by

A model that tested detection on 0.13.0, with real processes.

## How it showed

One group's hosts had a limit of 620 pps, and were scanned. Five alerts under another limit were still active 30 s after their floods.

## Cause

No list proves calm once the cuts add up to 0.6 of a limit, and an alert could end in no other way.

## Fix

Such a list is a [doubt](../doubt-is-not-calm.md). After a hold time of doubt, with no sign of the flood, the alert ends as having lost sight of it.
The cut is still one share for all limits, so these alerts do not end as calm. A cut for each limit would take a pass over all that a tick leaves out, and was not built. Traffic above 0.4 of its limit also still keeps an alert while the cuts are that large, since it may be over.

## Test

`CutsThatCouldHideAFloodKeepNoAlertForEver`. The first script passes. `Detector.CutsThatCouldHideAFloodKeepItsAlertAndAreReported` demanded the old behaviour, and was replaced by one that forbids an end as calm.
