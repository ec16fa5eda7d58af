# 261. A far replica with 2% loss never becomes ready

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

At a round trip of 400 ms it was not ready after 60 s, and none of 79 snapshots was installed.

## Cause

Repair was slower than the stream, and the snapshot that was then needed never arrived at that distance.

## Fix

A far node [turns to a snapshot sooner, and can finish one](../far-and-narrow.md). The finder's script has it ready after 10 s.

## Test

`FarAndNarrow` in `tests/sim/catch_up_test.cpp`.

## Cost

None.
