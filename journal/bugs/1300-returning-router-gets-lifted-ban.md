# 1300. A router that was cut off got a lifted ban when it returned

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

While a router was cut off, an address was banned, `communities` changed, and the ban was lifted. The router got the blackhole when it returned, and
kept it.

## Cause

ExaBGP 4.2 queues changes by their attributes while it connects. The second announcement did not cancel the first, and the withdrawal cancelled only
the second. The next hop is among those attributes.

## Fix

A lease remembers the commands that it has replaced, and hands them to the next bridge. It is withdrawn under each, the newest last. If the ban still
stands, a neighbour that had no session is flushed when it returns, as in [1299](1299-blackhole-in-place-of-operators-route.md), so that it ends with
the newest attributes.

## Test

`Speaking.ARouteIsWithdrawnUnderAllAttributesThatItHadEvenByALaterBridge`, which changes the next hop too. The script that first showed it passes.

## Cost

One more withdrawal for each change of attributes during a ban.

## Tried

Withdrawing the old route at the change was not built, since it would let traffic in for a moment.
