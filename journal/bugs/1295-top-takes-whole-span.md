# 1295. `top` took all of a dated publish for the last second's traffic

Status: fixed

In 0.7.0, [stated intervals](../intervals.md) ended what was left, as `Intervals.OfFiveSecondsShowAtTheirMeanRateInEverySurveyAndAmongThePeaks` can show. The rest of this file is from before that.

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A steady 20,000 pps, published every 5 s with its true span, gave a `network` of 100,000 pps.

## Cause

A signal's totals held the tick's whole counts, whatever their dates.

## Fix

They hold only the share that is dated within the last second. A tick with nothing so recent states one packet, since the delay of an ingress is
judged by its ticks that are not empty.

## Test

`Signals.TotalsHoldOnlyTheLastSecondOfWhatIsDated` and `test_top_takes_only_the_last_second_of_a_dated_publish`. The script that first showed it
passes, with 19,846 to 19,950 pps.

## Cost

One more pass over the adds of a tick that has older counts. Between such publishes `top` still shows nothing, and a prefix still shows only the last
650 ms of one.
