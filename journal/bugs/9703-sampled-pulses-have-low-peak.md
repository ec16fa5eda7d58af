# 9703. Short sampled pulses have a peak that is a fifth too low

Status: fixed

## Found by

A model, with the steps of [8203](8203-pulses-inflate-a-peak.md) over sFlow.

## How it showed

Three pulses of 10,000 pps for 0.5 s, sampled at one in ten, had peaks of 8,008 to 8,041 in four of four attacks. Release 0.9.2 gave 9,982 to 10,250. The plot is cut off at the peak, so it is too low as well.

## Cause

The peak is the highest step less three deviations, or else the record's mean. The lulls spoil the mean, and a step holds only a few hundred samples.
The mean of the pulses alone would be a better floor. It was not tried, and needs a check that sparse samples do not inflate it.

## Fix

The floor of the peak is now also the mean of the steps that lie between two steps over the limit, less one deviation, once they hold 256 samples. Their neighbours choose them, so chance does not favour high ones.
To leave out the lulls from the whole mean was the first idea. It was dropped unbuilt, since a late flow record can fill a lull, and the edges of a pulse would still lower it.
Three runs of the steps above on real processes gave 9,587 to 9,795.

## Test

`SampledPeaks.AreThoseOfThePulsesHoweverLongTheseGoOn` failed before. `SampledPeaks.AreNotInflatedBySparseSamples` guards the other side.
