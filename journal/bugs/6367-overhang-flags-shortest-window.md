# 6367. Under a window of 5 ms, 0.9 of the limit can be flagged if it comes in short batches

Status: fixed

## Found by

The seeded test of the sure rate, written by a model, in one of 9,600 fresh seeds.

## How it showed

Seed 101908 has `window_ms = 1`, and one ingress whose counts have intervals of under 1.7 ms. Its usual traffic was flagged. It has not been shown on real processes.

## Cause

An ingress overlooked up to 0.1 ms of an interval before a bin, and 0.5 ms after it. One bin could so hold 5.6 ms of traffic, and 0.9 of that passes the limit of 5 ms.

## Fix

A window under 10 ms is refused. Under two bins, the overhang is at most 5.5%, so 0.9 of the limit cannot pass it.

Two narrower fixes came first. Overlooking 0.05 ms before a bin cured that seed and is kept, but batches of a few lengths, such as 0.907 ms, were still flagged. Overlooking only 0.4 ms after a bin failed three tests, in one of which a flood at the sure rate was missed.

## Test

`ShortestWindow.NoLengthOfBatchRaisesAFalseFlag` tries 816 lengths, and `ShortestWindow.AShorterOneIsRefused`.

## Cost

A rule with a shorter window must be changed before the upgrade.
