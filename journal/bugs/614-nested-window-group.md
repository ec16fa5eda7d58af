# 614. A nested group that sets only a window removes the outer limit

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Five times the limit of a /22 was never flagged in a /24 inside it that set only `window_ms`.

## Cause

A window counted as a limit, and the default's figures were filled in.

## Fix

Limits, window and hold are each decided by their own longest group. A group that sets limits still decides their window.

## Test

`Policies.AGroupThatSetsOnlyAWindowLeavesTheLimitsAroundItAlone`.

## Cost

None.
