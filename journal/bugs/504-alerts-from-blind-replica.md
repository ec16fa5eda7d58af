# 504. `alerts` said "No alerts." from a replica that was cut off

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

During a flood that two replicas flagged, the command asked the third, and printed no word of doubt.

## Cause

It took the first answer, and `/v1/alerts` did not give the state of detection.

## Fix

`/v1/alerts` has `detection`. The commands prefer a replica that detects in full and is fresh, and `alerts` says so when they find
none.

## Test

`test_alerts_says_when_no_replica_can_see_a_flood` in tests/cluster/test_guards.py.

## Cost

While a cluster is weakened or stale, a command asks up to eight replicas.
