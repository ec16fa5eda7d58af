# 203. Answers are fresh behind a known hole

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

Answers were fresh and named nobody while updates had waited behind a hole for up to 233 ms.

## Cause

Freshness came from the witnesses' proof alone, and they had the same hole.

## Fix

The oldest update behind a hole bounds an answer's age. A hole is given up only when its publisher has gone and the witnesses lack the update too.

## Test

`AnOldHoleMakesAnswersStaleUntilItsPublisherIsGone` in `tests/sim/freshness_rules_test.cpp`.

## Cost

Answers are stale while such a hole lasts.
