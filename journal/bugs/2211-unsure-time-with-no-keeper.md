# 2211. An unsure time waits 250 ms for a new keeper

Status: fixed

## Found by

The simulator, in seeds 82404454, 82503486, 85106363 and 91017752 of d6213e9.

## How it showed

A flood of 1.15 times the limit was missed up to 250 ms after the switches had restarted.

## Cause

Queues had left the nodes unsure of the time, and then its keeper restarted. No switch took over before the keeper had been silent for 250 ms, and meanwhile all traffic counted for less.

## Fix

A node knows which switch keeps the time, and sees it restart. If its own time is unsure, it then greets every 25 ms and asks for a new keeper. A switch agrees if its time is unsure too,
and it has run for a beat, in which it has heard the best that any node has. The request is a spare bit of the FastHello, which an older switch ignores.

## Test

`ClockRules.AnUnsureTimeHasANewKeeper200MsAfterTheOldOneRestarts`, which was expected to fail.

## Cost

A few more Hellos after a restart.
