# 1041. Counts fetched in `before_tick` land in one bin

Status: fixed

## Found by

An outside check of 0.5.0, run by a model.

## How it showed

A steady 0.9 times the limit was proven over it in 40 of 40 lists, with a window of 25 ms.

## Cause

Looking at the empty adder at each bin's end moved the start of its next period.

## Fix

What a hook adds with no mark is dated from the hook's last call.

## Test

`WhatAHookFetchesIsSpreadOverItsTick` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

None.
