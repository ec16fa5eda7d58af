# 4726. With `api.ack` off, a route for a dead IPv6 session makes the list deny the live router's IPv4 routes

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/other_session_hides_route.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Turn `api.ack` off. Give ExaBGP a live neighbor for IPv4 and a dead one for IPv6. Ban an IPv6 host, and then an IPv4 host.

Expected `"blackholed": true`, since the router has the route. It was false for all of 22 s. In the other order it is true. It showed in 2 of 2 runs.

## Cause

Read in the code. `Speaker::probe` (routes/speaker.cpp) tests each neighbor with any accepted route, whatever its family. `shows_refusal` does not find it in the list, so `takes_routes_` is false for the live router, and `receipts` leaves its families out.

## Fix

A neighbour is probed only with a route of a family that its session has.

## Test

`NoRouterIsProbedWithARouteOfAFamilyThatItLacks` in tests/unit/act/speaker_test.cpp.

## Cost

With `api.ack` off, a neighbour with no session is not probed, and so is taken to be one of ours.
