# 507. A publish with a repeated field or a NUL was acknowledged and half dropped

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

A body with `counts` twice, or with a second object after a NUL, got 200, and only one part was counted.

## Cause

The JSON library keeps the last of equal keys, and takes a NUL for the end of the text.

## Fix

The one parser of outside JSON refuses both, so the publish gets 400.

## Test

`test_a_malformed_publish_is_refused_whole` in tests/cluster/test_http.py, and `JsonInput`.

## Cost

A client that repeats a field is now refused.
