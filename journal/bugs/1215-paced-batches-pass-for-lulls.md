# 1215. A steady flood drops out of the evidence if its batches take some milliseconds to send

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

With a batch each second, an unban was undone in 5 of 6 runs. With a short linger, the alert and the ban also ended and began again, 3 to 6 times a minute.

## Cause

`Reach::place` took a batch with two gaps of 0.5 ms for a stream that was held up, and left most of it undated. It then took the next batches for a stream too.
The first step of the uptime within a batch also counted as squeezed. Undated samples passed for an absence of traffic.

## Fix

`Batches` knows such an exporter by its habit: two short spells in a row, of which the last was mostly a rush, or that came a second apart. All that it sends within an eighth of its period is then one batch,
also after a stall, and is spread over the pause. The habit ends when it streams for half a period.

## Test

`SlowBatches.*` in `exporter_clock_test.cpp`, which all failed without the fix. On a loaded machine the script that first showed it passed 2 of 2 runs, and showed the bug in its 1 run without the fix.
In a minute of the finder's probe, the alert never ended.

## Cost

A flood at such an exporter that begins to stream is flagged up to 125 ms later, which `long_ticks` reports. Traffic that visits an otherwise silent router briefly, once a second, is spread over that second: see [1372](1372-pulses-pass-for-batches.md).
