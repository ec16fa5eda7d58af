# 20102. A witness went on asking the witness that could not give it a snapshot

Status: fixed

## Found by

`SumsRules.UnsavedUpdatesAreTakenOutOfASnapshot`, which failed on one of its seeds after an unrelated change had altered the run.

## How it showed

One of the two other witnesses could not reach a witness that needed a snapshot. On 40 seeds the snapshot came after 10 to 2,250 ms, and on two of them later than the test's 1,500.

## Cause

In a cluster with one region, each attempt drew its server at random, and each waited longer than the last.

## Fix

After its first attempt, a witness asks the other two in turn. All 40 seeds then took 10 ms at most.

## Test

That test, unchanged.
