# 1371. A quiet router passes for one that batches, and a short flood is missed in silence

Status: fixed

## Found by

The outside check of the later fixes, run by a model.

## How it showed

A router sent each sample at once. It had three samples of untracked traffic close together in each second, and a little tracked traffic. Ten times the limit for 80 ms was not flagged, in 4 tries of 4, just after `status` had said `full`. Release 0.5.1 flagged all.

## Cause

It came with the fix of [1215](1215-paced-batches-pass-for-lulls.md). The router's habit looks like batches, so the flood is spread over the pause before it. `long_ticks` knows only of tracked counts, so nothing had said so.

## Fix

A few lone samples no longer teach the habit. An exporter that holds samples packs them, so a spell must have two samples for each datagram, or 50 in all.

While an exporter has the habit, its replica reports `long_ticks` itself, whatever the samples are for. The sure rate allows for the period, or for the silence so far if that is longer.
Where the meters report it too, the larger figure counts. The first flood at such a router also needed the fix of [2312](2312-first-flood-at-quiet-router-undated.md).

## Test

`ExporterClock.AFewLoneSamplesThatComeTogetherAreNoBatch` failed without the fix. `SlowBatches.AreKnownToThinAFloodBeforeOneComes` and `SureRateTest.*` test the parts of the report.
The script that first showed it flagged 4 of 4 floods in its one run. With 8 untracked samples in each datagram, which is a real batch, `status` gave `long_ticks` and 405 kpps before each flood of 50 kpps.
No test in CI checks that last step from the input to the status.

## Cost

An exporter that holds under 50 samples and sends each in its own datagram is dated as in 0.5.1. As with other troubles of an input, only the replica that gets the samples reports a batch with no tracked samples.
