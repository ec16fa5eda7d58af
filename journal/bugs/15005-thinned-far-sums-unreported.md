# 15005. After a change of the clock's keeper, far traffic counted for little and `status` did not say so

Status: fixed, as far as the report

## Found by

A model that compared the promises with earlier ones.

## How it showed

The fix of [11101](11101-sums-of-another-keeper.md) thins the sums that another keeper may have dated. P8 had been given an exception for that second.

## Cause

Only a signal's own error was reported, and these sums' ingresses are sure of their clocks.

## Fix

A meter that thins another's sums for this reason calls that region's clocks unsure, so `clock_error` gives a true sure rate. An alert that is active stays, as in [16201](16201-unsure-clock-ends-alert.md).
A flood that is spread thinly over far regions in that second is still missed, as under any unsure clock.

## Test

`SumsThatAreThinnedForAnotherKeeperAreReported`, with the mutant `keeper_unsaid`.
