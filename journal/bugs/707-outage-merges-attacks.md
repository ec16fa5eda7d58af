# 707. One actor's outage merges separate attacks

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

After an actor returned from a cut, three attacks of 1 s became one of 28 s in the history.

## Cause

The late end of its alert was taken for the end of the flood, and any overlap merged two records.

## Fix

An attack's end is dated by when its rate was last over the limit. Where at least as many actors saw an attack end before the next began as
did not, the records that span both are left out. A record that a restart cut short has no vote.

## Test

`AttackHistory.*` in `attacks_test.cpp`.

## Cost

Such a record has the field `interrupted` in the file, which keeps its version.
