# 616. Short sFlow headers hide bytes, and nothing is said

Status: fixed

## Found by

The outside check of inputs, run by a model, on release 0.4.0.

## How it showed

Packets of 1,400 bytes counted as 50, so ten times the limit was not flagged, and no cause was named.

## Cause

`input_truncated` needed 20 packets in one tick, which sFlow seldom brings.

## Fix

The share of truncated packets is gathered over as many pulls as it takes.

## Test

- `Replay.SaysWhenNothingMatchesOrFramesAreCutShort` in `tests/unit/ingest/replay_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed. That test plays a capture, so only the script covers slow sFlow.

## Cost

The flood is reported as `input_truncated` and still not flagged, because a length that a packet only states must not ban anyone.
