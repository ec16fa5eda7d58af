# 81. Routes differ from `bans` after ExaBGP reloads or restarts

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A reload with another router id lost a route that `bans` listed. A route that was lifted while ExaBGP was stopped came back for 5 s.

## Cause

The bridge announced again only when sessions changed, and a new bridge announced the routes that it inherited.

## Fix

The bridge compares ExaBGP's table with the wanted routes every 2 s, and only withdraws what it inherits. See [true-to-the-routers](../true-to-the-routers.md).

## Test

- `test_a_route_returns_after_a_reload_with_another_router_id` in `tests/cluster/test_routers.py`
- `test_a_route_that_was_lifted_while_exabgp_was_stopped_never_returns` in `tests/cluster/test_routers.py`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. Both scripts passed.

## Cost

ExaBGP lists its table every 2 s while there are routes.
