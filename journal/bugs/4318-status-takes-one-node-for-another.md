# 4318. `status` calls a dead replica ready, and exits with 0

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/status_takes_one_node_for_another.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Give two ingresses `http = "0.0.0.0:7400"`, which `check` passes. Kill one. Run `status` with a token on the other's host.

It should exit with 1. It exited with 0, both for the cluster and for the dead replica alone. By the code, equal loopback addresses do the same. It showed in 2 of 2 runs.

## Cause

With a token, `Client::send` checks neither the role nor the id of what answers, and `diagnose` does not either. `refuse_clashes` looks at one host at a time.

## Fix

Every answer names its node in a header, and a command that sends a token compares that with the node that it asked.

## Test

`test_status_takes_no_node_for_another` in tests/cluster/test_tried_changes.py.

## Cost

None.
