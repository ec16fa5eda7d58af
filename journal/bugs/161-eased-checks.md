# 161. Some checks are eased or excused (161 to 170, 172 and 173)

Status: partly fixed

## Found by

A reading of the project's records, by a model.

## How it showed

The simulator excuses misses under any reported weakness, and judges no flags beyond 3 ms of delay. `ctest` runs the history checker with `--no-deadlines`, and several tests run alone.

## Cause

Each was eased after a failing run.

## Fix

[171](171-eased-check-of-paused-actor.md) and the coordinator's 600 random runs of 173 are restored. The rest have not been gone through.

## Test

None yet.
