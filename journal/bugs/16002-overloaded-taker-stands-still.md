# 16002. After an overload, a taker's totals stand still and short for seconds

Status: open

## Found by

A model that tested the core of 0.13.0 as a user.

## How it showed

A replica that takes updates was starved for 15 s, and then had 4% of a core. Its totals needed 4.6 to 6.1 s to be level, and did not change for half of that time. They ended exact. It is the small case of [14702](14702-overloaded-takers-end-with-wrong-totals.md).

## Cause

Past 32,768 missing updates a taker stops repairing, and applies nothing until a snapshot is whole. The snapshot's pages wait in its socket behind updates that it will drop.

## Fix

None yet. A taker that is far behind could unsubscribe, pull at the pace of the answers, and subscribe again.

## Test

`tests/open/cases/overload/cases.tsv` has its script.
