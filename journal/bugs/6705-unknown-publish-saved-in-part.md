# 6705. An unknown publish can be saved in part

Status: fixed

## Found by

A [comparison of the manual's pages](../contradictions.md) with the code, by a model. Nothing was run.

## How it showed

The promises call a publish unknown if its publisher died, and P1 gives all or none. If a publish takes several updates, some can be saved and the rest lost. All subscribers still get the same part.

## Cause

`ReplicaDriver::publish` in src/runtime/threads/replica_driver.cpp divides a call among shards, and each share leaves as one or more updates. Only `Waiters`, in the publisher's memory, knows that they belong together.

## Fix

A node applies the updates of a call together, once all have come. A call that spans shards is an error unless the caller asks for parts. See [the design](../whole-publishes.md).

## Test

`ACallWhosePublisherDiesBeforeItsEndIsInNoTotal` and the rest of tests/sim/whole_calls_rules_test.cpp, and `NoReadHasAPartOfOne` in tests/unit/library/whole_publishes_test.cpp. The simulator and the history checker now demand whole calls in every run.
