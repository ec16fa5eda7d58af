# 1295. `top` took all of a dated publish for the last second's traffic

Status: open

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A steady 20,000 pps, published every 5 s with its true span, gave a `network` of 100,000 pps.

## Cause

A signal's totals held the tick's whole counts, whatever their dates.

## Test

`test_top_takes_only_the_last_second_of_a_dated_publish`, which is expected to fail.
