# 115. A group's sum is dropped beside the most keys, and too few rises are repeated

Status: fixed

## Found by

A check of release 0.4.0, run by a model. It was found by reading the code.

## How it showed

By the code, with 2^26 keys a group's sum made its whole block be dropped uncounted. Only 39 rises were repeated, of the 48 intended.

## Cause

The sum's key lay outside the range that a block allowed, and the repeats had room for only 39.

## Fix

The rewritten meter takes sums beside the most keys, and all 48 of the largest rises are repeated.

## Test

- `Hostile.TheSumOfAGroupIsFlaggedBesideTheMostKeys` in `tests/unit/detect/hostile_test.cpp`
- `RateSender.TheLargestFortyEightRisesAreAllRepeated` in `tests/unit/fast/rate_sender_test.cpp`

The case has no script of its own.

## Cost

None was recorded.
