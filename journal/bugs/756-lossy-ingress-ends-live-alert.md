# 756. One lossy ingress ended a live alert, and the sure rate was false (also 145)

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

With a window of 1 s and half of one ingress's signals lost, a flood of 1.6 times the limit had no alert for 22 of 25 s.

## Cause

Loss was one mean over all ingresses.

## Fix

Each ingress has its own loss. One that loses five standard deviations more than the others is named, and sets the sure rate. For windows over 50 ms, a flood counts as possibly over its limit by what its own ingresses lose.

## Test

`Coverage.OneLossyIngressEndsNoLiveAlertAndSetsTheSureRate`. In the script that first showed it, the alert stayed for all 25 s.

## Cost

A list is three bytes longer, or more when it names somebody.

## Tried

An ingress that is wholly silent still keeps no alert alive. P8 wants an alert to end whichever other node has failed, and the silence is reported.
