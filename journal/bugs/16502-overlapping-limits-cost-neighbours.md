# 16502. Limits that overlap cost a policed host's neighbours a fifth of their traffic

Status: fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

A host's limit and its prefix's limit on UDP each left 30,000 pps of one flood. The prefix allowed 45,000, and a neighbour with 5,000 of TCP lost 19%.

## Cause

What the narrower limits let through was added up as the least that the prefix had left, though both let the same packets through.

## Fix

Only subjects that can share no packet are added up, and each counts at the lowest share that another limit may give its packets. See [What a wider limit is held against](../wider-limits.md).

## Test

`DropBookTest.LimitsThatOverlapCostTheNeighboursNothing`.
