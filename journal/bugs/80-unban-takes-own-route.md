# 80. An unban withdraws the operator's own route

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A static route in ExaBGP was gone for good after its prefix was banned and unbanned.

## Cause

ExaBGP holds one route for each prefix, so the ban replaced it.

## Fix

The bridge reads ExaBGP's table before any command, and leaves the operator's routes alone. See [true-to-the-routers](../true-to-the-routers.md).

## Test

- `test_a_route_of_the_operators_outlasts_a_ban_and_an_unban` in `tests/cluster/test_routers.py`
- `test_a_rule_of_the_operators_outlasts_a_ban_and_an_unban` in `tests/cluster/test_routers.py`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. Both scripts passed. Bugs 1051 and 1054 later found other ways to lose such a route.

## Cost

When the operator's routes change, bans wait about 0.5 s for each thousand of them.
