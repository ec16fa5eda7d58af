# 151. A witness that needs a snapshot under load may never catch up

Status: partly fixed

## Found by

A reading of the project's records.

## How it showed

It was read in the records: a stream that brings over 224 MiB during one transfer outruns the witness.

## Cause

The witness could not hold all that was published while the image crossed.

The simulator showed a second cause. When the first snapshot left a hole, the updates that the witness applied behind it counted as a backlog, so it took no more. Every later snapshot then left a hole too.

## Fix

It now [holds up to six times the image's size](../far-and-narrow.md), and repairs behind the image's vector. That is tested on a link of 1.5 times the stream. It has not been run at the 180 MB a second of the first report.

A witness now has room for six times a coming image beyond its usual backlog, and drops what it kept for an image once that is installed. The next pull keeps the pace that the last one found.
With 600,000 keys, 500 ms and a link of 1.5 times the stream, three seeds of three had not caught up after 40 s. The one that was rerun now takes 14 s and two snapshots.

What stays open is a race. The pull overflows such a link, which costs live updates, and at 500 ms only about two tries to repair them fit in rings that hold 2 s of the stream. With 2 million keys, three seeds of three
still had not caught up after 70 s. The default rings are that short only from 64 MB a second.

## Test

`FarAndNarrow` and `AFarWitnessWhoseFirstSnapshotLeavesAHoleCatchesUpByTheNext` in `tests/sim/catch_up_test.cpp`. The second's setting failed without the fix. `open.151` is expected to fail.

## Cost

While a snapshot comes, a witness may keep up to six times its size more in memory.

## Tried

Keeping the pace did not win the race. The server could keep all that follows its image, but a witness counts such bodies as a backlog and would stop its receipts. That was not built.
