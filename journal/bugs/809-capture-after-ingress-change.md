# 809. A capture is miscounted after an ingress is added or retired

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

Of 12,000 packets, 8,023 were counted after a retirement, and 14,682 with an addition.

## Cause

Each replica dealt the shares by its own cluster file, and to retired replicas too.

## Fix

The first replica that sees the start time notes the readers that are not retired beside the start file, under a lock, and all go by that.

## Test

`CaptureStart.TheFirstReaderDealsTheSharesAndARebootEndsThem`.

## Cost

The start file's folder must be writable. The note is a new file, of version 1.
