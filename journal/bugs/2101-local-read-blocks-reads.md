# 2101. A local read in an outage of saving gets ordinary reads refused

Status: fixed

## Found by

A review of the answers' order, by a model.

## How it showed

With two witnesses down, a replica that takes sums answered `read`, then `read_local`, and then refused every `read` until saving resumed.

## Cause

A change of source needed a proof that is later than the last answer, and no proof is made while nothing is saved. So the aggregator could not follow the own totals, nor they the aggregator.

## Fix

Own totals may also follow an aggregator's answer when they are known to hold that aggregator's vector, from its rollup or from the vectors of [bug 403](403-split-totals.md).
Reads are still refused if the aggregator that gave the last answer dies before either has come.

## Test

`SplitTotals.LocalAndOrdinaryReadsAreBothAnsweredInAnOutageOfSaving` in `tests/sim/split_totals_test.cpp`.

## Cost

None beyond that of bug 403.
