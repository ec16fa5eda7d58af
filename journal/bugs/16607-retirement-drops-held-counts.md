# 16607. `apply` retires a replica that holds counts which it cannot save

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

A replica that takes sums had lost its way to the switch. It was retired and stopped as the manual says, and 557,000 of 559,000 packets were lost.

## Cause

The replica refused only if its answers were stale too. With sums, a witness proves them fresh whatever the replica holds.

## Fix

The replica watches its publishers for up to 3 s, and refuses unless each shard has nothing left or is seen to save. A way that breaks after that check still leaves it waiting, and a stop then exits with 1 and says so.

## Test

`test_a_replica_with_fresh_answers_and_no_switch_is_not_retired`.
