# 8003. A router that measures both ways and states no direction counts twice

Status: fixed

## Found by

A model that used release 0.9.2 with ordinary routers.

## How it showed

A NetFlow 9 router exported arrivals and departures at 0.8 of the limit. The total was 160,000 for 80,000 packets, and the host was banned.

## Cause

A record with no direction was taken for an arrival.

## Fix

Under `samples = "both"`, it counts half. See [the design](../declared-measuring.md).

## Test

`DeclaredFlows.OfBothWaysWithNoDirectionEachCountsHalf` and `test_each_counts_exactly_and_only_the_flood_is_banned`.
