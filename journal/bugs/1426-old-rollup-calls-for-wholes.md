# 1426. After an outage of the switches, a replica fetches whole rollups for good

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

After about one outage in three, a replica that takes sums installed 8 to 27 whole rollups a second, and its status said that it was behind (P10). That was never seen to end. Its totals were right.

## Cause

A rollup showed that it was old only by a stream that it lists. One that was cut while nothing was saved lists none, so it seemed for good to be ahead of the replica's totals, and called for a whole one.

## Fix

When a rollup moves its totals, a replica closes those that do not apply and would bring nothing, unless the same aggregator cut them later. If it is truly behind, the next rollup shows that.

## Test

`LostPages.ARollupThatListsNoStreamCallsForOneWholeRollupOnly`, which failed without the fix. The finder's script showed the bug within 6 outages in each of 4 runs. With the fix it passed 12 outages with one shard, and 12 with two.

## Cost

None was seen.
