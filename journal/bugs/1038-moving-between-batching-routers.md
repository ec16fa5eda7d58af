# 1038. 0.9 of the limit was flagged as it moved between routers that batch

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

Each move alerted at 1.35 times the limit.

## Cause

The old router's last batch, spread evenly, lay on the new router's first.

## Fix

A tick with a batch says how far back the batch reaches. The meter counts such a record only in spans that hold all of that time, which makes the proof true whatever the dates are.

## Test

`Batches.OfTrafficThatMovesBetweenRoutersFlagNothing`. The script that first showed it passes. It alerted once while its sender ran at ordinary priority on a machine with a load of 70, which I did not trace.

## Cost

None was measured or is expected.
