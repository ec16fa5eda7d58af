# 1034. When sampling on arrival was turned off, departures were thrown away

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

A flood of five times the limit was not counted, with `full`.

## Cause

A port counted as sampled on arrival for 30 s after its last such sample.

## Fix

The balance of [1033](1033-both-directions-count-twice.md) runs out within 2.5 s, and at once where both directions were level.

## Test

The test of 1033. The script that first showed it passes.

## Cost

None was measured or is expected.
