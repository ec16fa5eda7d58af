# 2312. The first flood at a router that had sent only seldom entered no rate for up to 250 ms

Status: fixed

## Found by

A model, while it wrote the tests of [1371](1371-quiet-router-taken-for-batcher.md). It was seen only in simulated time, also with the code of 0.5.1.

## How it showed

After lone samples 600 ms apart, 5% of a flood of 80 ms was dated within its time. After samples a second or more apart, none was.

## Cause

An uptime's grain is its smallest step so far, so a quiet router's seems coarse. What followed its pause was given an eighth of that pause as a possible backlog, and kept it after the flood had shown a fine uptime.

## Fix

That time is cut to the usual 10 ms once the uptime proves fine. 86% of the flood is then dated, as at any router after a pause.

## Test

`ExporterClock.TheFirstFloodAtARouterThatHasSentOnlySeldomIsDated`, which fails without the fix.

## Cost

Such a router's first slow batch is now read like any later one: see [74](74-late-sflow-bans.md).
