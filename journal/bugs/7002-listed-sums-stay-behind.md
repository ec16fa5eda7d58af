# 7002. With the witnesses down, a replica that takes sums of a topic stays behind one that takes its updates

Status: fixed

## Found by

The outside check of the core, run by a model.

## How it showed

Kind: promise. It needs several faults. By P3, subscribers that reach each other have the same totals within 1 s, if a running node holds each update.

Run two replicas with `--subscribe 0`, of which the second takes sums. Cut the second off while the first saves a packet. Kill the witnesses, and end the cut.
Expected: 1 packet at both. Got: 1 and 0, still after 10 s. It showed in 2 of 2 runs, and once in a run with random faults. It did not show when both took sums.
Unlike in bug 141, a running replica has every count that the other can be asked for.

## Cause

Read in the code. `scope_of` in `peer_totals.cpp` asks for whole segments of 32,768 keys, and the peer holds only the topic's keys. Topics seldom end where segments do, so the peer refuses its snapshot.
The record of [bug 6006](6006-listed-topics-do-not-converge.md) states this limit, but that bug is listed as fixed, and neither the promises nor the known issues have it.

## Fix

A replica that lists its topics now asks its peers for just their keys, and offers no others. The other keys of its segments can then be wrong, but nothing reads or offers them.
It also no longer tells the witnesses that it holds all totals when its topics happen to touch every segment.

## Test

`SpreadingRules.WithNoWitnessATakerOfOneTopicsSumsTakesTheTotalsOfATakerOfItsUpdates`, which failed without the fix.
