# 8102. Receive offload below a VXLAN interface hides a flood

Status: fixed

## Found by

Use of release 0.9.2 with ordinary hosts and paths, by a model.

## How it showed

516 of 24,400 packets were counted, with no alert and no report. So it went on a veth that got a port's frames from `tc mirred`.

## Cause

Offload was turned off only in the input's own stack, and a merged frame counted as one packet.

## Fix

[The ring](../own-ring.md) gets each merged frame's size of segments from the kernel, and counts them singly. A frame that cannot be split is reported as `input_offload`.

## Test

`test_segments_that_offload_has_merged_on_the_way_count_singly_and_are_flagged` in `tests/cluster/test_paths.py`, for both arrangements.

## Cost

None that was measured.
