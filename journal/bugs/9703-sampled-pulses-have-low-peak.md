# 9703. Short sampled pulses have a peak that is a fifth too low

Status: open

## Found by

A model, with the steps of [8203](8203-pulses-inflate-a-peak.md) over sFlow.

## How it showed

Three pulses of 10,000 pps for 0.5 s, sampled at one in ten, had peaks of 8,008 to 8,041 in four of four attacks. Release 0.9.2 gave 9,982 to 10,250. The plot is cut off at the peak, so it is too low as well.

## Cause

The peak is the highest step less three deviations, or else the record's mean. The lulls spoil the mean, and a step holds only a few hundred samples.
The mean of the pulses alone would be a better floor. It was not tried, and needs a check that sparse samples do not inflate it.

## Test

`tests/open/cases/record_figures.py pulses`.
