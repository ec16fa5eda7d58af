# 142. Totals take over a second to converge after heavy loss

Status: partly fixed

## Found by

A reading of the project's records, by a model.

## How it showed

`heavy-loss` took 1.8 s on 0.4.0, and 0.6 to 1.2 s on the first 0.5.0.

## Cause

Lost pages of rollups are fetched one round trip after another.

## Fix

[Bug 1402](1402-slow-convergence-after-takeover.md) removed three needless waits. In the simulator, with 8 replicas and 500,000 keys, 16 fresh seeds at 15% loss then converged in 0.28 to 0.68 s.
At 30% loss, 8 seeds took 2.0 to 3.6 s, and no fix for that has been tried. The scenario converged in 0.72 to 0.76 s in three runs of three at 96315e8.

## Test

`tests/sim/lossy_rollups_test.cpp`. Its case at 30% loss is expected to fail.
