# 20001. Under heavy jitter, a cluster's first round trips misdated traffic and raised a false flag

Status: fixed

## Found by

Seed 500095 of the simulator, on 0.13.0.

## How it showed

With up to 25 ms of jitter, traffic at 0.9 times the limit was flagged 112 ms after the cluster's start.

## Cause

A node takes its quickest round trip for the path, and the path for alike in both directions. Its first round trip is the quickest so far, whatever queue it met, so the node stated no error. This was read in the code, and the seed passes with the fix.

## Fix

Until a switch has answered eight times, as much of the quickest round trip as the next one exceeds it by counts as an error, if that is over 1 ms. After one answer, all of it does.
This is an estimate and no bound: two round trips that meet like queues still agree.

## Test

`PeerClock.TheQuickestOfAFewRoundTripsMayHaveHadAQueue` fails without it.

## Cost

A node that is over 1 ms from its switch is unsure of its clock until the second answer.
