# 142. Totals take over a second to converge after heavy loss

Status: partly fixed

## Found by

A reading of the project's records, by a model.

## How it showed

`heavy-loss` took 1.8 s on 0.4.0, and 0.6 to 1.2 s on the first 0.5.0.

## Cause

Lost pages of rollups are fetched one round trip after another. At 30% loss all three aggregators send, and a replica fetches their rollups oldest first, though a later one would replace them.
A sender that gave up a rollup still made its cut the base of the next, which no replica could then apply.

## Fix

[Bug 1402](1402-slow-convergence-after-takeover.md) removed three needless waits. In the simulator, with 8 replicas and 500,000 keys, 16 fresh seeds at 15% loss then converged in 0.28 to 0.68 s.
At 30% loss, 8 seeds took 2.5 to 4.5 s on 0.5.0 with the fix of bug 403. The scenario converged in 0.72 to 0.76 s in three runs of three at 96315e8.

An abandoned cut is now no base. The time to converge was not measured with that change alone.

A near replica now fetches only the rollup that leads furthest, forgets older ones whose head never came, and has the spare requests of [bug 2113](2113-far-replica-stays-behind.md).
At 30% loss, six seeds then took 1.0 to 1.7 s, but one of them 3.6 s with a whole rollup. Before, they took 1.1 to 5.1 s.

On 0.10.0 it is worse than those figures: ten seeds at 30% took from 2.7 s to over 6 s, and [spares](../far-rollups.md) left that at 2.3 s to over 6 s. In a trace, replicas were seconds behind before the traffic ended, and fetched about 100 pages a second.
The likely cause is the limit of [bug 4025](4025-fleet-on-small-links-does-not-recover.md), which begins when half of the echoes are lost, as 30% each way makes them. That was not tested.

## Test

`tests/sim/lossy_rollups_test.cpp`. Its case at 30% loss is expected to fail. `AbandonedRollups` there covers the abandoned cut.

## Cost

None.

## Tried

Pulling twice as fast gave 0.8 to 1.6 s in six seeds. It was left out, since it still misses the bound, and a replica cannot tell random loss from a full link.
An earlier try, by the inverse square of the share of pages that arrive, gave 0.5 to 1.3 s in 12 seeds. At 45% loss, none of 4 seeds converged in 10 s.
Finishing every pull that has begun was worse than leaving it for a later rollup: 3 of 12 seeds took over 7 s.

The pull of a whole rollup has no least rate of its own. At 30% loss, one trace showed it shrink to a few pages in a timeout, and be given up again and again. That is not cured.
