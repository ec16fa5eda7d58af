# 253. Doing what `accept-loss` says destroys the only copy of saved updates

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

The command said to restart every replica at once, while the witnesses were still fetching from them.

## Cause

The advice ignored the refill, which the snapshot loop of bug 204 made slow.

## Fix

Since the [wait after two lost disks](../two-lost-disks.md) was rewritten, witnesses give a loss up only after two seconds in which nothing has come back. The command says to restart nothing yet, and so does `status`. The finder's script waits for a demand for `accept-loss` that no longer comes. Without that wait, it finds all 325 packets.

## Test

`AcceptingTheLossKeepsWhatARunningNodeStillHas` in `tests/unit/library/lost_folders_test.cpp`.

## Cost

None.
