# 4338. `check` and `apply` pass cluster files from which a node refuses to start

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/check_passes_bad_nodes.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Leave out a witness's `data_dir`, or give a stopped replica the address `0.0.0.0:7401`. Check, apply, join its host and start it.

Both commands should refuse. Both exited with 0 for each file, and the node exited with 1. It showed in 2 of 2 runs.

## Cause

These two rules are checked only when a node is built, and not in `Cluster::validate` or `Settings::load`.

## Fix

The address is checked when the cluster file is read, and the folder by `check` and `apply`.

## Test

`test_files_from_which_a_node_could_not_start_are_refused` in tests/cluster/test_tried_changes.py.

## Cost

None.
