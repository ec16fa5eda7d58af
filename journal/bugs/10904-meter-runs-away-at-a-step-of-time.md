# 10904. A meter takes all memory when the common time steps

Status: fixed

## Found by

A model, while it gave a running cluster regions on real processes.

## How it showed

Once switches had restarted with regions, they kept the hosts' time in place of a keeper's. An aggregator that still had no regions grew to 44 GB, and the kernel killed it. It did so in both of two runs.

## Cause

In each round a meter looks at its busiest keys in every page from the earliest to the latest bin that had records. When the common time steps within a round, those bins can be weeks apart, and it queued each page between.
It needs samples or no general limit, and a step in mid-round. The code is as old as the common clock, so any new era could have done it.

## Fix

The look reaches back at most one longest window from the latest bin.

## Test

`AMeterThatListsItsBusiestKeysDoesNotWalkTheTimeBetween` in `tests/unit/detect/time_step_test.cpp`.
