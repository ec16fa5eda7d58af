# 714. A stalled log volume takes every route away

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

The file system of the JSON lines was frozen. All routes went, and `status` said that nothing was wrong.

## Cause

One thread wrote the files, started the scripts, renewed the routes and kept the report.

## Fix

The thread that renews routes touches no file but the pipe. A second keeps `bans` and runs the scripts, and a third writes the lines. An actor whose
second thread stalls gives up the lead. Each stall is reported after 5 s, and so are a report that is out of date and an actor that stays unsettled.

## Test

`tests/cluster/test_stalled_actor_slow.py`, which stalls the second thread. The finder's script, which freezes the log's file system, now passes.

## Cost

Two more threads in each actor.
