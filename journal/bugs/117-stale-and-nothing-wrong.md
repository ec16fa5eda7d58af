# 117. Every answer was stale, and `status` said that nothing was wrong

Status: fixed

## Found by

The list of inputs that failed on release 0.4.0.

## How it showed

Three of four replicas that embed the library died. Neither `status` nor the survivor's `problems` named them.

## Cause

Embedded replicas serve no HTTP, so `status` passed over them, and silence was part of an answer's freshness only.

## Fix

A replica reports the silent ones as a problem once they make its answers stale. Witnesses tell `status` which replicas they hear,
and it marks the others as `silent` and exits with 1, on the same condition. Reading any variable with `get` is a feature, and was
left out.

## Test

`EmbeddedReplicasAreNamedOnceTheirSilenceMakesAnswersStale` in tests/unit/service, and the last test of
tests/cluster/test_guards.py.

## Cost

None.
