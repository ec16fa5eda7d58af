# 1472. A short stall of an ingress kept the next flood from being banned

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

An unbanned flood outlived a pause of its ingress, and was seen to end. The next was not banned, in 6 runs of 7. No release had this.

## Cause

The attempt at [1337](1337-moved-flood-banned-again.md) counted a loss of sight that had ended before the flood did.

## Fix

That attempt was undone.

## Test

None of its own, since the code is gone.

## Cost

None.

## Tried

Nothing else.
