# 6068. `apply` takes another `counters_start`, and after the restart that it asks for no witness starts

Status: fixed

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "hang". The promise: a change is refused whole if a running node could not take it (docs/apply.md). `counters_start` is fixed once the cluster has run (docs/configuration.md).

Set `counters_start = 1000`, and run `apply`. It exits with 0, and says to restart the nodes. Restart them.

The change should be refused. Every witness exits at its start, and nothing is saved until the value is put back in the files that they run by. It showed in 3 of 3 runs. In the control `registers` is changed instead. That passes.

Release 0.9.0 took the change too, and lost counts (bug 4301). The fix of bug 4101 turned that into an outage.

## Cause

Only `require_fit` in folder_reader.cpp compares the value, with that of the folder. `apply` treats it as any tuning that needs a restart, and every node stores the revision.

## Test

`tests/open/cases/recovery/applied_counters_start_stops_witnesses.py`.

## Fix

A nonzero `counters_start` enters the digest of the variables, which `apply` and `reload` refuse to change.

## Test

`test_counters_start_is_not_applied` in `tests/cluster/test_rival_changes_slow.py`.

## Cost

None.
