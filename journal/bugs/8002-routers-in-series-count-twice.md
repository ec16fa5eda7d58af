# 8002. Traffic that crosses two routers counts twice, and its host is banned

Status: fixed

## Found by

A model that used release 0.9.2 with ordinary routers.

## How it showed

Two sFlow routers in series sampled their arrivals, at 0.8 of the limit. The total was 66,980 for 33,490 packets, and the host was banned.

## Cause

Every sample of every router counted, and no setting selected ports.

## Fix

Only arrivals at declared border ports count. See [the design](../declared-measuring.md).

## Test

`SflowExport.OfTwoRoutersInSeriesOnlyTheBorderCounts` and `test_each_counts_exactly_and_only_the_flood_is_banned`.
