# 1014. `accept-loss` cuts off a snapshot that is arriving

Status: fixed

## Found by

An outside check of saving on 0.5.0, run by a model.

## How it showed

The identity changed two seconds after the command, in the middle of a transfer, and 100 saved packets then read as 10.

## Cause

Each witness timed only its own progress, and the one with a whole folder fetches from no replica.

## Fix

A witness says in its vectors that updates are coming back to it, which holds the others' timers too. Only a holder's refused snapshots end its patience.

## Test

`tests/unit/state/lost_updates_test.cpp`. The finder's script passes.

## Cost

A page of a vector has one more byte.
