# 503. Waiting publishes freeze a replica after an outage

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

After an outage of 1.2 s with 100,000 calls a second, no tick left for about 2 s.

## Cause

Each acknowledgment walked all waiting calls.

## Fix

Calls are queued by the update that they wait for.

## Test

`AnAcknowledgmentTouchesOnlyItsOwnCalls` in `tests/unit/runtime/waiters_test.cpp`.

## Cost

One more allocation for each call.
