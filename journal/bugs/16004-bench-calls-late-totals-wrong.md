# 16004. The benchmark calls totals wrong while their replica fetches a snapshot

Status: fixed

## Found by

A model that tested the core of 0.13.0, as a small copy of [14702](14702-overloaded-takers-end-with-wrong-totals.md).

## How it showed

Twelve replicas took updates, and one was throttled. The benchmark counted 1.98 million wrong totals there. With the judge paused for 25 s, all were exact.

## Cause

`wait_for_rest` took 1.2 s without a change for rest. A taker applies nothing while it pulls a snapshot.

## Fix

The run now also waits until each subscriber of all topics has every stream's last saved update in its vector. One that is still behind at the limit fails the run as before, with `totals_pending`.

The judge is stricter too. Each publisher records a checksum of its stream at every update, and a taker of updates must have exactly the sum of those under its own vector. So a total that is wrongly short shows even in a run that never came to rest, where only totals that were too high did before.

## Test

`JudgeTest.TotalsThatAreBehindMustStillBeTheSumUnderTheirVector`. The finder's script passes, with no wrong total and a convergence of 3.9 s, which is bug 16002.
