# 109. A restarted replica with many prefixes takes snapshot after snapshot

Status: partly fixed

## Found by

An outside review.

## How it showed

With 2 million prefixes and a narrow link, a replica took seven snapshots in 60 s and was never ready.

## Cause

What was published during a transfer outgrew the room for it, so each snapshot left a hole that needed another.

## Fix

A node now [holds and repairs what follows the image](../far-and-narrow.md). With 20 million prefixes and a round trip of 100 ms, one snapshot is enough. It still took 37 and 55 s on a busy machine, which was after the traffic had ended, so it is not shown that it would have finished under load. The pace of the pull, which stops growing when answers queue for 5 ms, is the first suspect. The script for the narrow link could not be set up on that machine.

## Test

`FarAndNarrow` in `tests/sim/catch_up_test.cpp`.

## Cost

None.
