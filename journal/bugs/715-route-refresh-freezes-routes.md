# 715. After a route refresh no ban reaches the router

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

With `route-refresh` on, FRR asked for a refresh while no ban was out. Later bans never arrived, though `bans` said `blackhole`.

## Cause

ExaBGP 4.2.21 never ends a refresh of an empty table. It holds back later routes, the operator's too, and answers `done` for each.

## Fix

A route that two lists in a row lack, at a neighbour with that capability, is not accepted. If that neighbour has asked for a refresh in its present
session, the bridge has ExaBGP reset the session. Otherwise `status` names the router.

## Test

`tests/cluster/test_route_refresh_slow.py`, with FRR. `ARouteThatARefreshHoldsBackIsNotAccepted` and
`ASessionIsResetOnlyIfARefreshHasHeldSomethingBack` in `tests/unit/act/speaker_test.cpp`.

## Cost

The ban is some seconds late, and the router lacks the session's routes until ExaBGP has connected again. ExaBGP also drops the session by itself when
FRR refreshes a table that is not empty.

## Tried

`flush adj-rib out` does nothing for an empty table, and with any other it ended the session too.
