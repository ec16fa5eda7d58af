# 16003. After a cut of four seconds, a region's totals take three to five seconds to converge

Status: open

## Found by

A model that tested the core of 0.13.0 as a user.

## How it showed

Nine replicas took updates in three regions, up to 300 ms apart. One region was cut off for 4 s, and the traffic ended with the cut. Its totals were level after 2.7 to 4.8 s, against 0.3 s with no cut.

## Cause

It is a guess that the replicas fetch each update by itself, through a window that the cut has shrunk, where a snapshot would be smaller.

## Fix

None yet.

## Test

`tests/open/cases/overload/cases.tsv` has its script.
