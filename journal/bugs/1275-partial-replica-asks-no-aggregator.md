# 1275. With the witnesses dead, a replica that takes some topics never gets what an aggregator has

Status: fixed

## Found by

The outside check of histories, run by a model.

## How it showed

The replica was deaf while a publish was saved, and then the witnesses died. Six seconds later it had 1 packet, and the replicas that take sums had 2 (P3).

## Cause

No replica asked an aggregator for its vector, and nobody asks a partial one.

## Fix

Without receipts, every subscriber also asks the aggregators in turn.

## Test

Aggregators [hold no totals now](../one-history.md), so the test is `SplitTotals.ATakerOfSomeTopicsFetchesFromATakerOfSumsWhileAllWitnessesAreDown`.

## Cost

One more vector in each round, while no receipts come.
