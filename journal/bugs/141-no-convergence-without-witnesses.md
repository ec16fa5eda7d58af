# 141. Totals do not converge while every witness is dead

Status: assumption

## Found by

A reading of the project's records.

## How it showed

The simulator excused (a) replicas that take sums, and aggregators, (b) partial subscribers, and (c) two replicas that have each dropped a body which the other lacks.

## Cause

For (a), see [bug 403](403-split-totals.md). Aggregators also never compared vectors with each other. In (b) and (c), the only copies of a saved update are at the dead witnesses.

## Fix

The tail of bug 403 fixes (a). Without receipts, a node now asks a replica in every round, where it mostly asked dead witnesses, and an aggregator also asks another aggregator.

No fix is possible for (c) in bounded memory, because two sums cannot be merged. Nor is one for what is left of (b). A partial subscriber passes over a saved update of another topic without its body, and applies the next.
A full subscriber that lacks the first cannot apply the second without a hole in the stream, and the partial one may not take it back. Otherwise partial subscribers converge, as in the script of bug 403.

## Test

`tests/sim/split_totals_test.cpp`. The simulator's checker excuses aggregators and replicas that take sums only where the aggregators' rings are under 64 KiB, as it does other replicas.
Without that limit one run in 8,000 failed: an aggregator needed a snapshot, which it asks only of witnesses and replicas that take updates. The replicas were level.

For (b) and (c), two `KnownIssues` tests in that file are expected to fail. [Bug 1275](1275-partial-replica-asks-no-aggregator.md) was a part of (b) that could be fixed.

## Cost

See bug 403. Without receipts, an aggregator fetches one more vector in each round.

## Checked by another model

The argument holds. From a sum with u and a sum with v, nobody can make the sum with both without u, v or what the two share. Keeping those until every replica has them is unbounded while one is away.
In the assumption, a node "has" an update only while it keeps its body, or totals that also cover all that the other node has dropped. This was a reading, and nothing was run.
