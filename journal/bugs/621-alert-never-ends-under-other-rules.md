# 621. An alert never ended at a replica whose rules differed

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

With a limit under 0.6 of the aggregators', an alert was active 45 s after its last packet.

## Cause

No list could prove a rate under that limit.

## Fix

The alert ends once the prefix is on no list, since none could start there either. The busiest prefixes are listed at any rate, so a flood that goes on keeps its alert.

## Test

`Coverage.AnAlertEndsAtAReplicaWhoseLimitIsUnderTheMetersFloor`. `Sums.ARateUnderTheFloorIsNotTakenForCalm` is unchanged. The script that first showed it passes.

## Cost

None was measured or is expected.
