# 151. A witness that needs a snapshot under load may never catch up

Status: partly fixed

## Found by

A reading of the project's records.

## How it showed

It was read in the records: a stream that brings over 224 MiB during one transfer outruns the witness.

## Cause

The witness could not hold all that was published while the image crossed.

## Fix

It now [holds up to six times the image's size](../far-and-narrow.md), and repairs behind the image's vector. That is tested on a link of 1.5 times the stream. It has not been run at the 180 MB a second of the first report.

## Test

`FarAndNarrow` in `tests/sim/catch_up_test.cpp`.

## Cost

None.
