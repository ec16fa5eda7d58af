# 306. Answers stay fresh while an old hole is known

Status: fixed

## Found by

The outside check of sums, run by a model.

## How it showed

When a path dropped one publisher's large datagrams, answers stayed fresh for up to 1.5 s of a known hole.

## Cause

As in 203. At first 0.5.0 also excused the hole once its publisher counted as silent, though its later updates still came.

## Fix

Silence excuses no hole. See 203.

## Test

`AnOldHoleMakesAnswersStaleUntilItsPublisherIsGone` in `tests/sim/freshness_rules_test.cpp`.

## Cost

Answers are stale while such a hole lasts.
