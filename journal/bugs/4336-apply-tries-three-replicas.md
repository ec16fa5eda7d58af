# 4336. `apply` fails while the first three replicas are cut off, though others and all witnesses are well

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/apply_tries_three_replicas.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Drop UDP to the host of replicas 0 to 2. Replica 4 still saves publishes. Apply a limit.

It should succeed. It exited with 1 and "two witnesses must answer". `prefixes` uses the same code. It showed in 2 of 2 runs.

## Cause

`send_change` in src/cli/followers.cpp always tries the same first three ready replicas, and a replica that is cut off stays ready.

## Fix

Commands first try the replicas whose totals are proved to be under a second old.

## Test

`test_apply_passes_over_replicas_that_are_cut_off` in tests/cluster/test_tried_changes.py.

## Cost

None.
