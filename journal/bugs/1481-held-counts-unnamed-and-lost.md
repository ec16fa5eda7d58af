# 1481. A restarted replica held back the counts of added prefixes unnamed, and lost them at a stop

Status: fixed

## Found by

The outside check of the fixes to the operator's tools, run by a model.

## How it showed

A replica that takes sums restarted while all aggregators were down. Another answered a fresh 0 of 500 packets and named nobody as holding, and a clean stop lost the counts, in 3 runs of 3. No release had this.

## Cause

The attempt at [1445](1445-ingress-off-during-a-restore.md) held those counts outside the protocol, where neither the holding flag nor the spool saw them.

## Fix

That attempt was undone.

## Test

None of its own, since the code is gone.

## Cost

None.

## Tried

Nothing else.
