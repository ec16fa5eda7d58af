# 4337. `apply` gives a running witness an `http` port that is in use, and it cannot start again

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/taken_http_port_is_applied.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Let another program listen on a port of a witness's host. Apply that port as its `http`, and restart it as the command asks.

The change should be refused. It exited with 0, and the witness then failed with "Address already in use". It showed in 2 of 2 runs.

## Cause

`Reloader::try_out` tries the ports of inputs only.

## Fix

A running node refuses a new `http` address, as it does a new `address`. Letting the others wait for its restart was rejected, since they cannot know when that has happened.

## Test

`test_files_from_which_a_node_could_not_start_are_refused` in tests/cluster/test_tried_changes.py.

## Cost

The node must be stopped for the change.
