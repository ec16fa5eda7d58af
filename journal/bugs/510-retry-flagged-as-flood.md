# 510. Retrying refused publishes raises a false alert

Status: fixed

In 0.7.0, [stated intervals](../intervals.md) ended what was left, as `ARetryOfRefusedCountsIsNoFlood` can show. The rest of this file is from before that.

## Found by

The outside check of clients, run by a model.

## How it showed

Traffic at 0.3 times the limit was flagged after the switches had paused for 3 s.

## Cause

A retry was dated when it was accepted, and a caller cannot say when its counts passed.

## Fix

The first calls after refusals are dated evenly over the time since the first refusal (see 1071 for how many). By the code, a backlog is still dated when it comes if it is retried slowly, at another replica, in many calls after only a brief run of refusals, or after another call for the variable was accepted. A call can now say when its counts passed (`publish(entries, from, to)`, `tallycast_publish_dated`, `span_ms` and `age_ms`), which cures all of those.

After 100 ms of quiet, only a call with one of the refused keys begins a retry, so refusals no longer hide the start of a later flood to other keys.

## Test

`ARetryOfRefusedCountsIsNoFlood` in `tests/unit/library/lifetimes_test.cpp`, and `tests/unit/runtime/call_dating_test.cpp`, whose two `KnownIssues` are expected to fail. `test_a_dated_backlog_is_no_flood_at_a_replica_that_refused_nothing` in `test_what_enters_rates.py`.

## Cost

A flood of publishes that begins just after refusals, or within 10 s to a key that was refused, may be seen up to 100 ms later.

## Tried

Keeping the refused amount of each key, and dating calls back until that is used up, was weighed. A caller that drops what is refused would leave an amount that hides its next flood, and
one that retries ten times would leave ten times too much. The same calls at the same times can be a backlog or a flood, so no rule at the replica is right for both.

No fix is possible for a call with no times. Replica 0 refuses a client for 3 s. In one history the client then sends those 3 s of counts to replica 1. In the other it drops them, and a flood of the same size
passes in 10 ms, which it sends to replica 1 at the same moment. Every node has the same inputs, and P8 forbids a flag in the first and demands one in the second. From the first refusal, every replica
reports [a silent ingress](509-published-flood-unseen.md).
