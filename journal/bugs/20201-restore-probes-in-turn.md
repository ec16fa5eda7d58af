# 20201. `restore` takes minutes when many hosts are silent

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

With 397 of 400 replicas' hosts silent and all folders lost, it took 486 s.

## Cause

It probed each host for a second in turn, to learn whether a paused replica held the only totals.

## Fix

It probes 256 at once.

## Test

`test_silent_hosts_are_probed_together`.
