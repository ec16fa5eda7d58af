# 715. After a route refresh no ban reaches the router

Status: partly fixed

## Found by

The outside check of actions, run by a model.

## How it showed

With `route-refresh` on, FRR asked for a refresh while no ban was out. Later bans never arrived, though `bans` said `blackhole`.

## Cause

ExaBGP 4.2.21 never ends a refresh of an empty table. It holds back later routes, and answers `done` for each.

## Fix

A route that two lists in a row lack, at a neighbour with that capability, is not accepted. `bans` stops saying `blackhole`, and `status` names the
router and the cure. That keeps P11. The route still does not arrive.

## Test

`tests/cluster/test_route_refresh_slow.py`, with FRR, demands the report and marks the missing route as an expected failure.
`ARouteThatARefreshHoldsBackIsNotAccepted` in `tests/unit/act/speaker_test.cpp`. The finder's script now passes.

## Cost

None.

## Tried

By ExaBGP's source, only the end of the session clears the state. The bridge does not end an operator's session.
