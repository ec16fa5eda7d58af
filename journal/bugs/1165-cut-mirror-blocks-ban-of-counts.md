# 1165. A trickle through a mirror that cuts frames stops every ban for published counts

Status: fixed

## Found by

The outside check of the latest fixes to bans, run by a model.

## How it showed

A host was flooded by published counts at five times its limit in packets, and a mirror saw five packets a second for it. It was not banned.

## Cause

The first fix of [1144](1144-claimed-bytes-ban-tracked-host.md) let the totals prove nothing beside claimed bytes.

## Fix

Only their bytes are left out.

## Test

`BesideClaimedBytesCountsProveOnlyTheirPackets` in `tests/unit/service/inquiry_test.cpp`. The finder's script passes.

## Cost

None.
