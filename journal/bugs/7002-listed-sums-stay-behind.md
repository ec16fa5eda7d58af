# 7002. With the witnesses down, a replica that takes sums of a topic stays behind one that takes its updates

Status: open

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

One was considered in the code, and not built: to ask only for the keys of the replica's topics. The peer would then serve its snapshot, but the replica's vector would move on while the other keys of the same segments stayed old.
A rollup carries only the low bits of each total, and is right only for a holder whose totals match its vector. So later rollups would leave those keys wrong, and `PeerTotals` offers whole segments to other replicas. That would turn a late total into a wrong one.

A sound fix makes a replica that takes sums hold and offer only its topics' keys. That changes `RolledTotals`, its reads and its snapshots together, which was too much for the end of the round.

Meanwhile, give replicas that list the same topics the same value of `takes`, or keep one that takes all topics. The replica also catches up when the witnesses return.

## Test

`tests/open/cases/core/listed_sums_stay_behind.py`.

## A fix that was taken out

Such a replica asked its peers for just its topics' keys, and offered no others, since the rest of its segments could then be wrong. That ended this bug.
But `test_replicas_that_list_their_topics_stand_in_for_lost_witnesses` then failed: replicas that held the only copy of the totals no longer offered it for a backup. Saving data matters more than converging without witnesses.
A right fix would ask for whole segments first, and offer less only after it has taken a narrower snapshot.
