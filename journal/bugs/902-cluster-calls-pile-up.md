# 902. Abandoned `/v1/cluster` calls piled up until publishes were refused

Status: fixed

## Found by

The outside check of stress and guards, run by a model.

## How it showed

With one silent node and several monitors, a replica had 1,031 threads, refused publishes, and could not be stopped.

## Cause

Each call made a survey of its own, one after another, and each survey waited a second.

## Fix

All calls that arrive during a survey share the next one. Reloads do the same.

## Test

`SharedRun` in tests/unit/service, and `test_calls_that_wait_for_a_silent_node_do_not_queue` in tests/cluster/test_guards.py.

## Cost

None.
