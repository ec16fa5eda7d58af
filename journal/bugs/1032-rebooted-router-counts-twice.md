# 1032. After a router rebooted, its sFlow at two replicas counted twice

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

A host at 0.75 of its limit was banned.

## Cause

A sample was known by its own bytes only while its number was the highest ever.

## Fix

It is known by its bytes whenever its number differs from the last.

## Test

`SflowExport.KnowsASampleThatComesByTwoWaysAfterTheRouterHasRestarted`. The script that first showed it passes.

## Cost

None was measured or is expected.
