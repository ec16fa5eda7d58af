# 510. Retrying refused publishes raises a false alert

Status: partly fixed

## Found by

The outside check of clients, run by a model.

## How it showed

Traffic at 0.3 times the limit was flagged after the switches had paused for 3 s.

## Cause

A retry was dated when it was accepted, and a caller cannot say when its counts passed.

## Fix

The first calls after refusals are dated evenly over the time since the first refusal (see 1071 for how many). By the code, a backlog is still dated when it comes if it is retried slowly, at another replica, in many calls after only a brief run of refusals, or after another call for the variable was accepted. A span in `publish` would cure those.

## Test

`ARetryOfRefusedCountsIsNoFlood` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

A flood that begins just after refusals may be seen up to 100 ms later.
