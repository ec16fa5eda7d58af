# 1371. A quiet router passes for one that batches, and a short flood is missed in silence

Status: open

## Found by

The outside check of the later fixes, run by a model.

## How it showed

A router sent each sample at once. It had three samples of untracked traffic close together in each second, and a little tracked traffic. Ten times the limit for 80 ms was not flagged, in 4 tries of 4, just after `status` had said `full`. Release 0.5.1 flagged all.

## Cause

It came with the fix of [1215](1215-paced-batches-pass-for-lulls.md). The router's habit looks like batches, so the flood is spread over the pause before it. `long_ticks` knows only of tracked counts, so nothing had said so.

## Fix

None has been tried.

## Test

`tests/open/cases/quiet_router_taken_for_batcher.py` is expected to fail.
