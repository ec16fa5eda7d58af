# 1056. A former leader with old rules logs unbans for ever

Status: fixed

## Found by

An outside check of the changes in 0.5.0, run by a model.

## How it showed

New rules left actor 0 out, and its host kept the old file. It and the new leader undid each other's lines several times a second.

## Cause

The new leader paid no heed to a replica that was no actor, and the old one still came first in its own list.

## Fix

A message says whether the sender counts the receiver as an actor. One that a leader does not count steps down.

## Test

`ALeaderThatTheOthersRulesLeaveOutStepsDown` in `tests/unit/act/deeds_test.cpp`. The finder's script now passes.

## Cost

None.
