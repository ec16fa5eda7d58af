# 1335. The next flood passed for an unbanned one that had been seen to end

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

One ingress was down. A flood through another was unbanned, and ended. Ten seconds later the first returned, and a new flood came through both. It was never banned, in 4 runs of 4.

## Cause

It came with the fix of [1211](1211-restarted-ingress-bans-again.md), and was never released. Any flood that was last seen after an ingress went out of sight counted as hidden by that.

## Fix

It must also have vanished within 2 s of that moment, unless it was never seen to end.

## Test

`Unbans.AFloodThatWasSeenToEndIsNotHiddenByAnIngressThatWasAwayAllAlong` fails without the fix. The finder's script passes.

## Cost

None was seen.
