# 16110. With sums, the last saved counts reach no replica while the witnesses are down

Status: open

## Found by

A model that checked a record of 0.13.0 against every promise.

## How it showed

Four replicas took sums, and published until the three witnesses were killed. Five seconds later each lacked 5 to 38 saved counts. It is a case of [141](141-no-convergence-without-witnesses.md).

## Cause

A replica's own totals end at the last rollup. Publishers still keep their last updates, but give them only to witnesses.

## Fix

None yet.

## Test

`tests/open/cases/overload/cases.tsv` has its script.
