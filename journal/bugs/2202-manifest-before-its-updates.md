# 2202. A manifest announces updates that are not sent

Status: fixed

## Found by

The simulator, in seed 82413408 of 596a304.

## How it showed

While one publisher was deaf, a replica that takes some topics was stale for over 100 ms.

## Cause

A tick's manifest left at once, though the publisher's full window kept the updates back. The reader then waited for updates that no witness had, and that the deaf publisher could not be asked for.

## Fix

Each update is announced just before it is first sent. The fix changes the seed's draws, so only the script proves it.

## Test

`DeafPublisher.KeepsNoPartialSubscriberStale` in `tests/sim/paths_test.cpp`.

## Cost

A tick that leaves in several parts has a manifest for each.
