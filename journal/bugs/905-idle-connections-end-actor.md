# 905. Strangers' idle connections used up an actor's threads

Status: fixed

## Found by

The outside check of stress and guards, run by a model.

## How it showed

With a limit of 1,024 threads and as many idle connections, the next flood aborted the actor.

## Cause

Each connection has a thread, and nothing caught the failure to start another.

## Fix

Connections get a sixth of the lowest limit on threads, the user's or a control group's. Calls to many nodes are made on the
caller's thread when no other can be started. The finder's script passes.

## Test

`Connections.TheirLimitLeavesTheNodeItsOwnFilesAndThreads` in tests/unit/service.

## Cost

Under 6,144 threads a node takes fewer than 1,024 connections. The limits of version 1 control groups are not read.
