# 1102. A dead or restarted aggregator hid the blindness that the live ones reported

Status: fixed

## Found by

The outside check of the core, run by a model.

## How it showed

One aggregator was killed, and an ingress was cut off for 250 ms during a flood of 50 times the limit. The flood was missed, and the replica said `full`, or gave a false sure rate.

## Cause

A replica described the healthiest list of the last 1.5 s. The dead aggregator's last list, and the first lists of a restarted one, knew nothing of the gap.

## Fix

A meter that has missed two lists, or has run for less than 2 s, now ranks behind those that have run throughout, whatever its health.

## Test

`Lists.OnlyAMeterThatRanThroughAGapCanOverruleItsReport`. The script that first showed it now reads `blind` within 0.8 s, in 4 of 4 rounds.

## Cost

For 2 s after an aggregator's start, a fault that only the older ones have is reported too.
