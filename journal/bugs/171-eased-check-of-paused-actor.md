# 171. The test of an order at a paused actor waited before it checked

Status: fixed

## Found by

A reading of the project's records.

## How it showed

A sleep of 4 s had been added before the waiting order had to be refused.

## Cause

An actor refused such an order only after a long pause.

## Fix

Request records make the order harmless after any pause. The sleep is gone. The order must be refused or answered as a repeat, and the later ban must
stand.

## Test

`test_an_unban_that_waits_at_a_paused_actor_works_once` in `tests/cluster/test_actors.py`.

## Cost

None.
