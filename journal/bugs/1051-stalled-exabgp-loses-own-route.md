# 1051. After ExaBGP stalls, a ban replaces the operator's own route

Status: fixed

## Found by

An outside check of the changes in 0.5.0, run by a model.

## How it showed

ExaBGP was paused for 6 s. A ban that had rightly been refused went out, and its unban withdrew the operator's route.

## Cause

The end of a round that had been given up was taken for the end of a list, which then seemed empty.

## Fix

After giving a round up, the bridge counts the ends that it is owed, and believes nothing until they have come or ExaBGP has answered and fallen
quiet.

## Test

`LateAnswersAreNotTakenForAnEmptyList` in `tests/unit/act/speaker_test.cpp`. The finder's script now passes.

## Cost

None.
