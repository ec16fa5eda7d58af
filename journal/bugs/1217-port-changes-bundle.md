# 1217. A port that moves to another bundle counts twice

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

Traffic was then counted 1.75 times, and a host at 0.7 of its limit was banned, in 2 of 2 runs. The samples were synthetic.

## Cause

`is_departure` only ever narrows the bundles that a port may belong to, and nothing resets them.

## Fix

A port that samples its own arrivals sees all that comes in by it, so any other source's samples with that input are balanced against those. That needs no knowledge of bundles.
Where both ends are members of bundles, a port that has moved does count twice until the replica restarts. That proves no ban and is reported, by the rule of [1216](1216-departures-with-no-input.md).

## Test

`SflowPorts.APortThatMovesToAnotherBundleCountsOnce`, which failed without the fix. The script that first showed it passes.

## Cost

That of 1216.
