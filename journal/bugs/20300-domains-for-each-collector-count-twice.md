# 20300. A router that names its domains anew for each collector counts twice at a move

Status: fixed

## Found by

The model that fixed 16402, by reading. It was not shown on real processes.

## How it showed

A router may give each collector another source id or sub-agent. At a move, all that the new owner had kept would count at both replicas, which is at least 2 s.

## Cause

A stream for which the cut had no end was taken for one that the old owner had never heard.

## Fix

That now holds only if some end has come to the new owner too, or the router is declared with `same_datagrams`. Otherwise the 2 s after the old owner's last datagram are left out, and reported.

## Test

`Owners.ARouterThatNamesItsPartsAnewForEachReplicaCountsOnceOrIsReported`, and `SeededOwners`.
