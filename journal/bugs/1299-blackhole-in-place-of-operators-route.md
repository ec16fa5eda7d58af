# 1299. A blackhole stayed on the routers after its unban, in place of the operator's route

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

The operator added a static route for a banned prefix and reloaded ExaBGP. FRR and GoBGP kept the blackhole, even after the unban, and `status` said
that nothing was wrong.

## Cause

At a reload ExaBGP 4.2 queues its cached routes again, and then the new one. The queue is grouped by attributes, so the ban's could leave last, while
the list showed only the operator's. The bridge trusted the list.

## Fix

When a route of the operator's takes a ban's place, and again when that ban ends, the bridge sends `flush adj-rib out` for that neighbour, as soon as
it has a session. That repeats the listed routes and withdraws nothing.

## Test

`test_a_route_that_the_operator_adds_during_a_ban_takes_its_place`, `Speaking.ARouterIsSentTheOperatorsRouteAgainOnceThatHasDisplacedABan` and
`Speaking.AFlushThatWouldEndTheSessionIsLeftOutAndReported`. The script that first showed it passes.

## Cost

Such a neighbour is sent its whole table twice more.

## Tried

These were ruled out by reading ExaBGP's source. Announcing the listed route again does nothing, since it equals the cached one. Where `route-refresh`
is on, against the manual, a flush is a refresh, which drops the session and the operator's routes with it. There the bridge sends none, and `status`
names the router until its session has ended.
