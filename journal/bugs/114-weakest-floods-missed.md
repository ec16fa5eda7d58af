# 114. The weakest promised floods are missed at full load

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

In four runs of `kestrel-margins.toml`, 145 to 612 of 1,454 floods of 1.15 times the limit for 30 ms were missed.

## Cause

It was not traced by itself. Counts were then dated by their tick, which comes late on a full machine.

## Fix

Counts keep their own dates, the meter sums whole bins, and signals count up to 650 ms late. See [figures-0.5.0](../runs/figures-0.5.0.md) and [cell-meter](../cell-meter.md).

## Test

- `MeterRules.TheWeakestFloodIsFlaggedWheneverItBegins` in `tests/sim/meter_rules_test.cpp`

None of 1,454 floods was missed in each of three full runs at 4d0cd82, nor any in 17 runs of 6 s on two other commits. One of the full runs did not come to rest.

## Cost

The scenario still fails on 32 cores for speed. In the three full runs the worst flag took 149, 69 and 34 ms against a target of 50, and few entries were carried.
