# 16105. An sFlow router hid the captured floods of its replica

Status: fixed

## Found by

A model that checked records of 0.13.0 against every promise.

## How it showed

A replica captured a port, and owned a router that sent 250 samples a second for other prefixes. Of twelve floods of three times the limit on the port, eight were missed and four were late.

## Cause

A tick had one sampling figure, so its captured packets were judged as samples. The fix of [613](613-sflow-beside-capture.md) had only made the sure rate say so.

## Fix

The inputs put packets that stand for themselves into an adder of their own, and hosts go by their marks. In a tick that has both kinds, the samples take the way of counts with intervals, into slices of their own, and the other slices say that they are unsampled.
So a tick with one kind does the same work as before. A prefix that has both kinds within 35 ms is still judged by its evidence.

## Test

`Intervals.SamplesInTheSameTicksNeitherHideACapturedFloodNorPassForExactCounts` fails without it. The first script passes.

## Cost

One byte in each slice, and one more adder at a replica with inputs.
