# 8208. A publish that is repeated with one `Idempotency-Key` counts twice

Status: fixed

## Found by

Use of release 0.9.2 as its users would, by a model.

## How it showed

Both calls got 200, and the total had both.

## Cause

The header was passed over.

## Fix

Every POST that has it is refused with the reason, and applies nothing. [The options](../idempotency-keys.md) are in their own entry.

## Test

`test_a_publish_that_asks_to_be_counted_once_is_refused_and_never_counted` in `tests/cluster/test_http.py`.

## Cost

A client that sends the header must drop it.
