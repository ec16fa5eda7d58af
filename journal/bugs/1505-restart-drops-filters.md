# 1505. A restarted actor drops a victim's earlier Flowspec rules

Status: fixed

## Found by

A reading of the code, by a model.

## How it showed

In a simulation, the only actor that was up restarted, and proved a second kind of flood. The rule for the first kind went before its linger had
ended.

## Cause

An actor has one wish for each victim, and that of its new life replaced the old one.

## Fix

A wish keeps the filters of the one that it replaces.

## Test

`ARestartedActorAddsToItsEarlierFilters` in `tests/unit/act/deeds_test.cpp`.

## Cost

None.
