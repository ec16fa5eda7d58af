# 4457. A restarted owner no longer reports its silent router

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/restart_forgets_silent_router.py`.
Its kind is "promise", and it needs several faults.

## How it showed

One of two routers goes silent, and is reported. Its owner restarts. `exporters` does not name the router by itself.

It should be reported for a day. Nothing shows after the restart, though the folder and the witnesses still list it. It showed in 2 of 2 runs.

## Cause

`ExporterOwners::report` skips gates that have heard nothing, and `ExporterSource::add_missing` knows only `exporters`. Read in the code.

## Fix

An owner reports `sflow_silent` for an exporter that it has not heard within 10 s of its start, until a day after it last counted that.

## Test

`test_a_restarted_owner_misses_its_silent_router` fails on 0.9.1. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
