# 4317. A new `http` port for the actors stops all orders at once, and each actor bans by itself

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/new_http_port_splits_actors.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give the three actors another `http` port, and apply. The command says that they take it when they restart. Before that, give an order and send a flood.

Nothing should change before the restart. The order got 503, and two or three hosts each wrote a `ban` for the victim, with different ids. `status` called the running actors down. It showed in 2 of 2 runs.

## Cause

`NodeChange::of` copies every other node's `http` at once. `Reloader::try_out` refuses a new `address` for a running node, but not a new `http`.

## Fix

A running node refuses a new `http` address, as it does a new `address`. Letting the others wait for its restart was rejected, since they cannot know when that has happened.

## Test

`test_files_from_which_a_node_could_not_start_are_refused` in tests/cluster/test_tried_changes.py.

## Cost

The node must be stopped for the change.
