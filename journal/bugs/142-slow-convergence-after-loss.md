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

## Test

`tests/sim/lossy_rollups_test.cpp`. Its case at 30% loss is expected to fail. `AbandonedRollups` there covers the abandoned cut.

## Cost

None.

## Tried

A near replica was made to fetch only the rollup that leads furthest, to ask two nodes for the last pages once some are lost, and not to wait for a multicast that its sender has moved past.
At 30% loss, 16 seeds then took 1.2 to 2.7 s, which still breaks P3. At 15%, 12 seeds took 0.39 to 0.89 s, and at 45% none of 4 converged in 10 s.
It has not landed, because with it the simulator's seed 1629 fails by a late flag. That looks like [bug 123](123-failing-seeds.md), but was not traced.

On top of that, asking faster, by the inverse square of the share of pages that arrive, gave 0.5 to 1.3 s in 12 seeds, of which 8 were within the second. It was left out, since it still misses the bound, and a replica
cannot tell random loss from a full link, where it would ask for up to nine times its stream. In those runs the aggregators alone took up to 0.3 s to have all updates, and a rollup's cut and sending come on top.
Finishing every pull that has begun was worse than leaving it for a later rollup: 3 of 12 seeds took over 7 s.
