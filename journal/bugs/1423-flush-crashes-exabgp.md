# 1423. One router's death crashed ExaBGP, and every router lost every route

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A router died just before the unban of a prefix for which the operator had added a route. ExaBGP 4.2.21 exited, and the healthy router lost its other ban and the operator's routes. The fix of [1299](1299-blackhole-in-place-of-operators-route.md) caused this.

## Cause

ExaBGP raises an exception, outside any handler, at a `flush adj-rib out` that selects no established session. The bridge selected one router, by a list of sessions that could be half a second old.

## Fix

A flush selects every router that has a session and no route refresh, and goes out only straight after a new list of sessions. It is repeated for a router that then shows no session.
ExaBGP can still exit if all of those sessions end within that one round. It then has no session to lose, `status` says that it is down, and its unit restarts it.

## Test

`test_a_router_that_dies_just_before_a_flush_costs_the_other_nothing` and `Speaking.AFlushNamesEveryRouterAndIsRepeatedForOneThatMissedIt`.

## Cost

Every router is sent its table again, where only one was. The flush waits up to half a second for the list.

## Tried

By ExaBGP's source, a flush with no selector raises the same exception when no session is up, and would drop the sessions that have route refresh.
