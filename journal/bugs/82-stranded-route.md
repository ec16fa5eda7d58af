# 82. A lifted route stays, and a router with no session goes unnamed

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A route from a host that was cut off stayed for 84 s after its unban. Nothing was said when one of two routers had no session.

## Cause

The guide set no hold time, and the bridge's receipt had no room for a router's name.

## Fix

The guide's configuration has `hold-time 9`, and `status` names each router that has no session. See [true-to-the-routers](../true-to-the-routers.md).

## Test

- `test_a_host_that_falls_silent_loses_its_routes_within_20_s` in `tests/cluster/test_routers.py`
- `test_a_router_with_no_session_is_named` in `tests/cluster/test_routers.py`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. All four scripts passed.

## Cost

Operators must add the hold time to an existing `exabgp.conf`.
