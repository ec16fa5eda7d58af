# 12103. On a full host, own totals converge seconds after the load has ended

Status: partly fixed

## Found by

Runs of `world` with under two cores idle, by a model.

## How it shows

Kind: time. Totals converged after 3 to 12 s (P3). In one run of 0.11.0 at half the load, one replica of 200 still had its first totals when the benchmark stopped waiting, which that counts as wrong totals.

## Cause

A first thread that gets no core overruns its queue of pages. It then fetches each old rollup of its chain from its neighbours, 3,000 to 4,500 pages each, and asks for a whole one only seconds later. The one replica was not traced.
A whole rollup also did not fit that queue, a slow thread gave up rollups whose pages were waiting in it, and all three witnesses came to send whole ones at once.

## Fix

A starved replica now [takes a shared whole rollup](../rollups-on-a-full-host.md) in place of long fetches. It has not been shown that this ends the case of the one replica.
The [later three causes](../when-cores-are-taken.md#replicas-that-stay-behind) are fixed. A host with no time to spare still leaves own totals over 10 s old, and answers give that age.

## Test

`world` shows it on a machine that it fills. The three causes have `TrainQueue.AWholeRollupOfTwoMillionKeysFitsBesideASecondOfTheStream`, `LostPages.ThatOnlyWaitForASlowThread*` and `SumsRules.AReplicaThatKeepsStandingStillAsksOneWitnessForWholeRollups`.
