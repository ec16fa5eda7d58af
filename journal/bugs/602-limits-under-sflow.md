# 602. Under sFlow, `limits` suggested less than the steady rate

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

20,000 pps at 1 in 4,096 gave a suggestion of 5,700 to 12,000 on 0.4.0, and none on 0.5.0.

## Cause

The recorded peak was the lower bound that an alert needs.

## Fix

The recorded peak is the estimate, or the fullest window where there is no evidence. The lower bound is kept beside it as `proven`, and decides whether a rule would surely have flagged the peak.

## Test

`Peaks.RareSamplesSuggestNoLimitUnderTheirTraffic`. The script that first showed it passes.

## Cost

Where samples are rare the suggestion is high: 510,000 pps for those 20,000.
