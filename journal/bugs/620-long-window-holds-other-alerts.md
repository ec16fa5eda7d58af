# 620. One group's long window kept every other alert alive

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

After a pause of the switches, an alert of the default rule ended after 58 s and not 2.

## Cause

A meter that resumed declared its lists incomplete for its longest window.

## Fix

A list says when the meter resumed, and the detector adds each rule's own window.

## Test

`Coverage.OneGroupsLongWindowHoldsNoOtherAlertAfterAPause`. The script that first showed it passes.

## Cost

`RateCoverage::since` now speaks only for windows that begin after it.
