# 1491. An accepted loss in one shard stopped the counting of added prefixes in another

Status: fixed

## Found by

The outside check of the refill, run by a model.

## How it showed

After `accept-loss` in shard 0, no replica counted or flagged the added prefixes of shard 1 until it restarted, in 3 runs of 3. No release had this.

## Cause

The attempt at [1354](1354-refused-ingress-still-signals.md) took a refusal by any shard for a doubt about every added key.

## Fix

That attempt was undone.

## Test

None of its own, since the code is gone.

## Cost

None.

## Tried

Nothing else.
