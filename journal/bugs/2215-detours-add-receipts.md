# 2215. Detours add two fifths to a witness's receipts

Status: fixed

## Found by

The simulator, in seeds 85116599 and 85211137 of c191e2c, and in a census of 200 spells of 15% loss.

## How it showed

Under loss a witness sent 1.5 times its usual datagrams, and a replica 1.3 times.

## Cause

Under loss some node always asks for a detour. Each of the 32 blocks then got 40 receipts a second on top of its 100. And a replica that only publishes asked after 15 ms with nothing from a switch, which is one lost datagram.

## Fix

A busy block sends its next receipt through the detour, and not a further one. Such a replica waits 45 ms, unless its Hellos go unanswered first.

## Test

`Receipts.ADetourForAllBlocksAddsNone`, which counts 1.37 times as many without the fix. The longer wait has no script. In the census it lowered the replicas' mean from 1.145 to 1.131 times the healthy rate.

## Cost

While a detour is in use, some acknowledgments come one tick later.
