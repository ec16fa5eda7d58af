# 1312. A replaced actor whose link returns makes the leader lift and renew a ban for good

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A host was cut off and replaced. When its link returned, the leader ran the unban and the ban script 37 to 83 times in 10 s.

## Cause

The old run's calls to the other actors were taken, since they are signed. The two runs took turns as one actor, and the old one's rules were a dissent.

## Fix

While one run of an actor answers at the address in the cluster file, calls of any other run are not heard. A run that is answered as if it
were another does not settle, so it runs no scripts and renews no routes, and its own status says so.

## Test

`Coordinator.AReplacedActorThatReturnsIsNotHeardAndDoesNothing` in `tests/unit/act/coordinator_test.cpp`.

## Cost

An actor that restarts within a second is heard only after the next call to it, at most 100 ms later.
