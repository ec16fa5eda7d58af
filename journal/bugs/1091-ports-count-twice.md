# 1091. With two collectors, quiet ports and routers of many ports counted twice (also 1096)

Status: fixed

## Found by

The outside check of the fixes to inputs, run by a model.

## How it showed

Traffic that began at a quiet port alerted at 0.7 of the limit. With 9,600 ports everything counted twice for good.

## Cause

The first fix of [1039](1039-shared-port-drops-whole-router.md). A new port had no holder yet, and eight prints for each port passed the limit on a call's body.

## Fix

That fix was taken out before any release.

## Test

`SflowExport.LeavesToItsHolderAPortThatWasQuietAndHasFewPrintsForManyPorts`. Both scripts pass.

## Cost

None was measured or is expected.
