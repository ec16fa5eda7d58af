# 1001. Of several captures with one start file, only one played

Status: fixed

## Found by

A model that reran the finders' scripts after the fixes.

## How it showed

The other inputs counted nothing, with `full`.

## Cause

The first fix of [809](809-capture-after-ingress-change.md) kept one note of the shares for each start file.

## Fix

Each input has a note of its own.

## Test

`test_captures_for_different_replicas_may_share_a_start_file` in tests/cluster/test_inputs.py.

## Cost

None was measured or is expected.
