# 8104. A router's wrong rate bans a host at a hundredth of the limit

Status: fixed

## Found by

A model that used release 0.9.2 with ordinary routers.

## How it showed

A NetFlow 9 router wrote its rate of 1 with the bytes swapped. The total was 13,421,772,800 for 800 packets, and the host was banned.

## Cause

A stated rate above the input's was taken as sure.

## Fix

The lower of the stated and the declared rate counts, and the router is named. `sampling_overrules` ignores what it states.

## Test

`DeclaredFlows.ARateWithSwappedBytesCountsAtTheDeclaredOneAndIsNamedUnlessOverruled` and `test_each_counts_exactly_and_only_the_flood_is_banned`.
