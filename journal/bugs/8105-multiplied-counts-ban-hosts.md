# 8105. An exporter that multiplies its own samples gets hosts under the limit banned

Status: fixed

## Found by

A model that used release 0.9.2 with ordinary routers.

## How it showed

An exporter sampled 1 in 4,096 and multiplied its counts. Of 40 hosts at 0.6 of the limit, 12 to 17 were banned.

## Cause

Only `sampling = 1` gave right totals, and then one sample proved 4,096 packets.

## Fix

With `multiplied`, counts are divided back into samples of the declared rate. The draft proposes it where all counts share a factor.

## Test

`DeclaredFlows.MultipliedCountsProveNoMoreThanTheirSamples` and `test_each_counts_exactly_and_only_the_flood_is_banned`.
