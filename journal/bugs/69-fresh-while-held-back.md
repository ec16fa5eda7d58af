# 69. Answers pass as fresh while most replicas hold counts back

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

In `held-back.toml`, 94% of answers were fresh while 95% of ticks were held back.

## Cause

Only silent publishers counted against freshness, and the benchmark took part of a tick for all of it.

## Fix

Publishers that hold counts back count with the silent ones. The benchmark calls a tick applied only when all of it is. See [missing-publishers](../missing-publishers.md).

## Test

- `FreshnessRules.ThoseWhoHoldCountsBackAreMissingLikeTheSilent` in `tests/sim/freshness_rules_test.cpp`
- `JudgeTest.ATickIsAppliedAndAcknowledgedOnlyWhenAllOfItIs` in `tests/unit/bench/judge_test.cpp`

In one run of `held-back.toml`, 4.6% of answers were fresh and none falsely, against 95% and 4,255 on 0.4.0.

## Cost

More answers are stale in an overload, and a lone publisher makes them stale whenever it holds anything back.
