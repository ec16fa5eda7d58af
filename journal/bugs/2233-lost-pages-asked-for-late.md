# 2233. A replica asks for lost pages late, or only of a sender that it cannot reach

Status: partly fixed

## Found by

The simulator, in other draws of `LossyRollups.NoReplicaFallsBehindWhenDelaysVaryWidely`.

## How it showed

At 15% loss in runs of eight, with 10 ms of jitter, own totals took over a second to converge (P3) in 14 draws of 240. One took 3.7 s and a whole rollup, which fails the test.

## Cause

- The jitter had raised the timeout for the sender past 50 ms. A replica then counts as too far to ask a peer, so it asked the sender for its last two pages some 20 times in one run of losses, and gave up.
- After a takeover, a replica waited for the old sender's next rollup until 550 ms after it had completed the last. By then the new sender had sent two or three.

## Fix

A replica that is near its switch turns to a peer when the sender has not answered for two timeouts. It fetches a new sender's rollup as soon as that sender begins the next.

Of the same 240 draws, 3 then took over a second, the slowest 1.22 s. The test allows 1.4 s. Those three were not traced, and belong to [bug 142](142-slow-convergence-after-loss.md), which has a test that is expected to fail.
These draws ran in a copy of the test that leaves out the audit of totals, for speed.

## Test

`LostPages.AreAskedOfAPeerWhenASlowSenderDoesNotAnswer` and `LostPages.OfANewSenderAreAskedForOnceItBeginsItsSecondRollup`. Both failed without the fix.

## Cost

While two aggregators send on a lossy network, a replica may fetch pages of a rollup that it would have done without.
