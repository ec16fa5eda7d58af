# 7020. An equal route that the operator announces just after an unban is withdrawn

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

Its kind is "wrong". No ban removes one of your own routes (P11).

Ban a host, unban it, and wait until the router has lost the route. Then give ExaBGP an equal route from another process, as a script that replaces a ban by a blackhole of its own would.

Expected that route to stay. It reached the router, and was withdrawn within seconds while nothing was banned. It showed for all three hosts in 2 of 2 runs, with the route given 0.3 s after the router had lost the ban's. The control, which waits for 10 s, passed. In another script, a route that came 2 s after the unban was lost too.

Bug 4018 leaves open only the routes that come before or during a ban.

## Cause

Read in the code. After ExaBGP has acknowledged a withdrawal, `Speaker::settle` (routes/speaker.cpp) keeps the lease as `seems_gone` until the next list, which comes up to `kRenewal` later. `check_withdrawals` takes any equal route in that list for a withdrawal that was held back, and withdraws it again.

## Fix

Bans have [an ExaBGP of their own](../own-exabgp.md). One with any other source of routes is refused, and so gets no withdrawal.

An earlier fix listed the table just after each withdrawal. That only shortened the gap, and not at all in a table of over 1,000 routes.

## Test

`test_an_equal_route_from_another_source_outlasts_an_unban` in tests/cluster/test_routers.py, with ExaBGP, FRR and GoBGP.
