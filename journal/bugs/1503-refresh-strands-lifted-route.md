# 1503. After a route refresh a lifted ban stays on the router, in silence

Status: fixed

## Found by

A model, while it fixed [715](715-route-refresh-freezes-routes.md).

## How it showed

With an IPv4 ban out, FRR asked for a refresh of the empty IPv6 table. After `unban` the route stayed, even in the next session, and `status` said
nothing.

## Cause

ExaBGP held the withdrawal back and answered `done`, and the bridge then forgot the route.

## Fix

Where a neighbour may ask for a refresh, a route is forgotten only once ExaBGP's list lacks it. Until then the withdrawal is repeated, the session is
reset as in 715, and `status` reports a delay of over 5 s.

## Test

Those of 715.

## Cost

None.
