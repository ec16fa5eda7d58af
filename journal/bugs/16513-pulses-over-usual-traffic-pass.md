# 16513. Regular pulses pass at twice the limit when there is usual traffic under them

Status: fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

A sum was policed at 20,000 pps and had 16,000 of usual traffic. With 80,000 more for 20 ms in every 50, about 43,000 passed.

## Cause

A gauge saw a pause only where the traffic fell below an eighth of its peak.

## Fix

Pulses and pauses are measured from the lowest 10 ms of the last 160, and the peak must be 2.5 times that. The tester's script then passed 19,043 pps.

## Test

`Policing.HoldsPulsesOnTopOfUsualTraffic`, which failed before the fix.
