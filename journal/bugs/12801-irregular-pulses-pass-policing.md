# 12801. Short pulses that are rare or irregular pass policing

Status: open

## Found by

An outside tester. Over a veth, TCP under `host_mbps = 300` delivered 1,140 Mbit/s with one flow and 2,095 with twenty. It bursts for 25 ms, times out for 200, and bursts again. Twenty paced flows got 239.

## Cause

An ingress learns of a flood 20 to 30 ms after it begins, and forgets it as soon after it ends. Meters expect the next pulse only after three at a steady pace, up to 150 ms apart.

## Fix

None yet. A ban through `then` ends such a flood. An ingress whose own traffic is over the limit needs no report, so a token bucket in the kernel, kept for a few seconds after a flood, would hold it to one limit for each ingress.

## Test

`tests/open/cases/policing_lags.py pulses` shows it. `HoldsAFloodInPulsesToItsLimitOnAverage` in `policing_test.cpp` covers the pulses that are held.
