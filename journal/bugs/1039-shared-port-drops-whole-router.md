# 1039. A replica that shared one port's samples with another dropped all of that router's

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

A flood through another port was not counted, with `full`.

## Cause

A replica stood back from a whole exporter once any of its samples was held.

## Fix

It still does at first. Both replicas then show the actor a print for each port that has sent lately, and one that says the list is whole. Samples of a port that the holder's list lacks are reported as
`sflow_shared`, and after three datagrams the replica counts that port itself. A list that is too long for a call is not shown, and that is reported too.

## Test

`SharedExporter.APortThatTheHolderLacksIsReportedAndThenCounted` and the two tests after it. The script that first showed it counted 3,000,200 of 3,000,000 packets, and the flood was flagged.

## Cost

The first 2 s or so of such a port are still not counted. Calls to the actor are longer by about 14 bytes for each busy port of a shared exporter.

## Tried

I first kept prints, and stood back, for each port. That caused [1091 and 1096](1091-ports-count-twice.md), since a new port had no holder yet.
