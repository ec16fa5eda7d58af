# 4317. A new `http` port for the actors stops all orders at once, and each actor bans by itself

Status: open

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/new_http_port_splits_actors.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give the three actors another `http` port, and apply. The command says that they take it when they restart. Before that, give an order and send a flood.

Nothing should change before the restart. The order got 503, and two or three hosts each wrote a `ban` for the victim, with different ids. `status` called the running actors down. It showed in 2 of 2 runs.

## Cause

`NodeChange::of` copies every other node's `http` at once. `Reloader::try_out` refuses a new `address` for a running node, but not a new `http`.
