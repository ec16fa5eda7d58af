# 1164. An unbanned Flowspec rule returns with the next flood of another kind

Status: fixed

## Found by

The outside check of the latest fixes to bans, run by a model.

## How it showed

A filtered NTP flood ended and was unbanned. A DNS flood then got a rule for NTP too.

## Cause

That of [1161](1161-blackhole-after-watching.md).

## Fix

That of 1161.

## Test

Those of 1161.

## Cost

None.
