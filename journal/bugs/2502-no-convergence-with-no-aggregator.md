# 2502. With every aggregator dead and saving at work, replicas that take sums do not converge

Status: fixed

## Found by

The outside check of histories, run by a model.

## How it showed

The only aggregator was killed, and a publish was saved. Five seconds later two replicas that take sums had 1 packet, and one that takes updates had 2 (P3). It showed in 3 of 3 runs.
The answers were marked stale, and `status` named the aggregator.

## Cause

Only aggregators made rollups. A replica fetched its tail from other nodes only once saving had stopped, as [1233](1233-no-tail-without-aggregator.md) left it.

## Fix

[The witnesses make the rollups](../one-history.md), so totals need no aggregator.

## Test

`SplitTotals.TakersOfSumsConvergeWithNoAggregator`, and `test_any_one_aggregator_is_enough_for_flags_and_totals_need_none` in `tests/cluster/test_sums.py`.

## Cost

None.

## Tried

A replica was made to fetch its tail whenever no aggregator answers. The test and the finder's script then passed. But a tail keeps every update until a rollup has it, so it fills.
In the simulator, with eight busy replicas and rings of 4 MiB, all were exact after an outage of 12 s, and none after one of 20 s.

Meanwhile each replica pulls the whole stream from the witnesses, which sent 11 MB a second where they had sent 0.55. That grows with the square of the number of replicas, so the death of the aggregators
would put saving at risk in just the clusters that need them. It was left out.
