# 403. With two witnesses down, takers of updates and of sums hold different totals

Status: open

## Found by

The outside check of histories, run by a model. Bug 141 is the same with all three down.

## How it showed

After publishes that ended as unknown, replicas that take updates had 2 packets and one that takes sums had 1, until a witness returned. Nothing saved was missing.

## Cause

A replica that takes updates applies one when it is stamped, as P4 demands, and P2 forbids taking it back. Sums hold only what is saved.

## Fix

None yet. For the two to agree, sums would have to hold unsaved updates. If their publisher and the aggregators then died, no node could ever match those sums, against P1. A safe way would send the unsaved updates themselves to each replica beside its rollups, and have it keep and serve them as other replicas do. That is a second stream and a new kind of answer.

Two replicas that have each dropped a body which the other lacks cannot agree without a witness either, because two sums cannot be merged. That part has no fix in bounded memory.

## Test

`tests/sim/split_totals_test.cpp`, which is expected to fail.

## Cost

None.
