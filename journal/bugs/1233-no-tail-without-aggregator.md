# 1233. Totals stay split if the aggregators restart while two witnesses are down

Status: fixed

## Found by

The outside check of the newest fixes, run by a model.

## How it showed

Own totals were 11, 0 and 0, and marked stale, until the witnesses returned. It showed in 3 of 3 runs, and was what remained of [403](403-split-totals.md).

## Cause

The tail was fetched only from an aggregator, and one that starts needs two witnesses.

## Fix

When no aggregator answers, and none of its own updates has been saved for 200 ms, a replica that takes sums fetches its tail from the witnesses and from the replicas that take updates.
What their vectors say of disks is not taken as proof that anything is saved. No message is new.

While saving works, nothing is fetched: with every aggregator dead, own totals stand still and say their age, as the manual states. With every witness, aggregator and taker of updates dead, there is nobody to ask.

## Test

[One history](../one-history.md) has since replaced the tail: both kinds of replica add only what is saved. `tests/sim/spreading_rules_test.cpp` has the cases with one witness or none.
The finder's script runs in `cluster.split_totals`, and must pass.

## Cost

In such an outage each replica that takes sums asks for two vectors every 60 ms, and fetches each unsaved update once.
