# 133. Large carpets and sprays miss floods (also 134 and 143)

Status: partly fixed

## Found by

A reading of the project's records, by a model.

## How it showed

`big-carpet` missed up to 5 of 40,245 floods and `spray` 2 of 511, and both flagged far later than 50 ms. `lossy` has a p99 of 366 ms.

## Cause

Untraced. A meter has one thread.

## Fix

The meter of 0.5.0 ended the misses of `carpet` and `box-400`. The rest is open.

## Test

The scenarios, which need a whole machine and so are not in CI.
