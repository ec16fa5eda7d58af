# 4028. An overloaded machine flags floods after their end

Status: assumption

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

In five runs, real floods were flagged over a second after they had ended, and up to 1.9 s in those that were read. One run had 371 such flags. All nodes had one host's clock.

## Cause

One cause was read in the code. A report's age was judged by the time at which its batch of datagrams was received. A thread that then lost its core started every alert of that batch, however late. An aggregator's own alerts also used the time from before their wait for its first thread.

One overloaded run of 40 replicas on two cores showed no late flag, so it is not proved that this is the only cause.

## Fix

The clock is read just before each alert starts. A flood that has become too old starts none, and is reported like any late rate. A thread can still stop between that reading and the callback, which delays one flag.

## Test

`Sums.AThreadThatStandsStillWithinAReportStartsNoLateAlert`. The first case has not been reproduced.
No test shows what is left.

## Cost

One reading of the clock for each new alert.

## Later runs

Over twenty more overloaded runs, of 50 to 160 replicas on four cores, had no flag after a flood's end.

## Why the rest is an assumption

The reading of the clock and the callback are two steps, and the kernel may stop a thread between any two. A second check only moves the gap. The flag is true, and carries its traffic's time, so the caller can tell that it is late.

## Checked by another model

The argument holds, and `Alert::started` and `Alert::age` do date the flag. It excuses only the one flag that a stopped thread holds. The run with 371 late flags was never reproduced, so a run with many would be a bug, and no case of this assumption.
