# 802. Adding aggregators blinded a cluster of over 64 replicas

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

On 0.4.0, no replica of 66 flagged a flood from the restart of the switches until its own.

## Cause

Four chosen replicas then metered for the rest, and a node took rates from one role only, by its own cluster file.

## Fix

Release 0.5.0 has no such replicas: without aggregators each meters for itself. The finder's script passes, with no further
change.

## Test

The deployment guide's test takes the same steps on a small cluster. No test in the repository takes them with over 64 replicas.

## Cost

None.
