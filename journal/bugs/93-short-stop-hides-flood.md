# 93. A short stop of an ingress hides a flood in silence

Status: fixed

## Found by

A check of release 0.4.0, run by a model. Part of it was found by reading the code.

## How it showed

When an ingress stopped for 25 ms during 30 ms at 1.15 times the limit, 56 of 60 floods were missed, and detection was `full`.

## Cause

Counts were dated by their tick, and the sure rate took no account of gaps in the signals. The simulator excused this.

## Fix

Counts keep their own dates, and signals count up to 650 ms late. After a gap, detection is `blind` and gives no sure rate. See [dated-tick](../dated-tick.md).

## Test

- `MeterRules.AFloodIsFlaggedThoughItsIngressStopsFor25Ms` in `tests/sim/meter_rules_test.cpp`
- `SignalRules.NoRateIsCalledSureAfterAStopThatHidAFlood` in `tests/sim/signals_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed: none of 30 floods was missed.

## Cost

Detection is called `blind` more often.
