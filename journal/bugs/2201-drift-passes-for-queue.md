# 2201. Clocks that drift in an outage pass for a queue

Status: fixed

## Found by

The simulator, in seed 82507242 of 596a304.

## How it showed

A second after an outage of 3 s, a replica still had counts that were not saved, against P3. Its window had shrunk to a quarter of a frame a tick.

## Cause

A witness measures its queue by the quickest frame of a period. The period that the outage interrupted kept a frame from before it, which became the usual delay. The clocks
had since run 3.1 ms apart, so every later frame seemed to have queued for that long, and publishers kept shrinking their windows.

## Fix

A period begins anew after a silence of 300 ms. The seed passes on 596a304 with this alone.

## Test

`Drifting.WhatTheClocksDriftInASilenceIsNoQueue`. Since the [credit](../credit.md) there are no periods, and each frame allows for the drift since the last.

## Cost

None is known.
