# 92. Traffic under the limit is flagged as it moves between ingresses

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

0.9 times the limit was flagged in 3% of moves. From an ingress whose way out was 20 to 40 ms longer than its way back, 0.7 was flagged in 29 or 30 of 30.

## Cause

Ingresses cut their ticks at different instants, and round trips, which cannot measure a lopsided path, were the only source of time.

## Fix

All nodes date traffic on a common clock, which uses the hosts' clocks where they are synchronised. The meter sums whole bins of 5 ms. See [common-clock](../common-clock.md) and [moving-traffic](../replaced/moving-traffic.md).

## Test

- `MeterRules.TrafficUnderTheLimitIsNeverFlaggedAsItMoves` in `tests/sim/meter_rules_test.cpp`
- `ClockRules.ALopsidedPathNeedsOnlySynchronisedHosts` in `tests/sim/clock_rules_test.cpp`

The case has no script of its own.

## Cost

A path whose directions differ by over 2 ms needs synchronised clocks. Windows are rounded up to 5 ms.
