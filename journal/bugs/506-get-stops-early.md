# 506. `get` stopped at the first replica that lacked the prefix

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

With partial subscribers, `get` failed although another replica had the total.

## Cause

Only silence and 503 made it ask the next replica.

## Fix

It also goes on after 401, and after 404 for a read.

## Test

`test_get_finds_the_replica_that_has_the_prefix` in tests/cluster/test_guards.py.

## Cost

An untracked prefix is reported only after every replica has been asked.
