# 260. One replica's large reads make another's stale

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

Beside 16 threads of large reads, another replica's share of fresh answers fell to 1%.

## Cause

An aggregator served one queue in order of arrival, repeats included.

## Fix

Askers take turns by the cost of their queries, and a repeated long query is answered once.

## Test

`LongQueriesTakeTurnsWithAnotherAskersAndARepeatIsAnsweredOnce` in `tests/unit/sums/quick_answers_test.cpp`.

## Cost

The queue is sorted while long queries wait.
