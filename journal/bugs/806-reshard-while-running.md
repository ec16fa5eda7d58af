# 806. `reshard` accepted a running cluster

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

With a new API token in the file, or with a library's cluster file, `reshard --folders` succeeded while all nodes ran, and dropped
what they saved afterwards.

## Cause

Only an answer of 200 counted as running, and a cluster with no `[service]` was not asked at all.

## Fix

With `--folders`, every node's host must refuse the connection. A library's witnesses must also have a closed UDP port, since a
program may embed them. Without `--folders`, and in `up`, the locks on the witnesses' own folders decide.

## Test

`test_gathered_folders_are_refused_until_every_port_is_closed` in tests/cluster/test_kept_files_slow.py, and
tests/cluster/test_library_cluster.py.

## Cost

A dead host, or a firewall that drops packets, needs `--assume-stopped`.
