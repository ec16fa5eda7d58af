# 1143. After a rolling restart of the actors, the history shortens an attack

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A flood of 24 s was listed with 18.1 s. With `count=1` its start was 13 s late too.

## Cause

The actors' reports were joined by taking the longest, though they began at different times. Each actor gave only `count` reports, and has one for
each of its lives.

## Fix

If a restart cut the first report short, a later one adds its delay to its length. An actor also gives the earlier parts of the attacks that it lists.

## Test

`AnAttackThatNoActorSawWholeHasItsWholeLength` in `tests/unit/service/attacks_test.cpp`. The finder's script passes.

## Cost

The length of such an attack rests on the actors' wall clocks, as the span from `started` to `ended` does.
