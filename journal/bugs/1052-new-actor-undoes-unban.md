# 1052. A reload that adds an actor undoes an unban

Status: partly fixed

## Found by

An outside check of the changes in 0.5.0, run by a model.

## How it showed

A replica became an actor during a flood that had been unbanned, and banned it again. So did every actor after the flood's ingress had been out of
reach for 5 s.

## Cause

The new actor's inquiry began after the unban, so the flood looked new. In the second case a gap in the evidence passes for a lull.

## Fix

That of [704](704-returning-actor-undoes-unban.md), and a new actor counts as one that has just started. The second case is open.

## Test

`AReplicaThatBecomesTheActorUndoesNoUnban` in `tests/unit/act/orders_test.cpp`. The finder's script passes for the reload.

## Cost

None.
