# 4030. An overloaded benchmark counts totals that are too high

Status: fixed

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

That run ended with `wrong_totals` of 26,880, which counts totals that are too high. The benchmark may lack the killed replicas' last counts, but that is a guess. Treat it as a wrong answer until it is explained.

## Cause

The benchmark's judge was wrong. A replica lists the entries of its updates only if the scenario is to kill it. One that the kernel killed had no list. If it was holding counts back, the judge left out all that it had sent since its last complete tick, so right totals seemed too high.

It showed again on 0.9.0 with four throttled replicas under a spray, one of which got SIGKILL from outside: `wrong_totals` was 598,419. The first workload was not kept, so it could not be rerun.

## Fix

For such a replica the judge now takes all that it was given, up to its last update, as an upper bound. The same run then gave 0 totals that were too high. Totals below the bound count as pending, and the crash still fails the run.
A list at every replica would give exact totals, but would write about 1 GB a second in `kestrel`.

## Test

`JudgeTest.TheLastCountsOfACrashedPublisherAreNotTooHighButAnyMoreAre`.

## Cost

A run that has already failed by such a crash cannot also show totals that are too low.
