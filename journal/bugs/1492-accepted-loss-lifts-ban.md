# 1492. An accepted loss lifted a ban in the middle of a flood

Status: fixed

## Found by

The outside check of the refill, run by a model.

## How it showed

After `accept-loss`, a flood at an added prefix was no longer counted, so its ban ended, in 4 runs of 4. No release had this.

## Cause

An accepted loss refuses every running replica, and with the attempt at [1354](1354-refused-ingress-still-signals.md) they all stopped counting for added prefixes.

## Fix

That attempt was undone.

## Test

None of its own, since the code is gone.

## Cost

None.

## Tried

Nothing else.
