# 1052. A reload that adds an actor undoes an unban

Status: fixed

## Found by

An outside check of the changes in 0.5.0, run by a model.

## How it showed

A replica became an actor during a flood that had been unbanned, and banned it again. So did every actor after the flood's ingress had been out of
reach for 5 s.

## Cause

The new actor's inquiry began after the unban, so the flood looked new. In the second case a gap in the evidence passed for a lull.

## Fix

That of [704](704-returning-actor-undoes-unban.md), and a new actor counts as one that has just started.
For the second case, a lull counts only from the end of the latest spell in which an ingress did not answer.

## Test

`AReplicaThatBecomesTheActorUndoesNoUnban` in `tests/unit/act/orders_test.cpp`.
`AFloodIsNotTakenForAnotherBecauseItsIngressWasNotHeard` in `tests/unit/service/inquiry_test.cpp`. The finder's script passes for both.

## Cost

None.
