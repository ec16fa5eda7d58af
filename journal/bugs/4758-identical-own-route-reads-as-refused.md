# 4758. A route that equals the ban's own is reported as a refusal, and the list says that there is no blackhole

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/identical_own_route_reads_as_refused.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Give ExaBGP a static route for a host with the blackhole's next hop, community and `origin igp`. Ban that host.

Expected `"blackholed": true`, since the router has just that route. It stayed false, and the answer said "it has no route: ExaBGP refuses the route". It showed in 2 of 2 runs.

## Cause

Read in the code. `Speaker::is_taken` (routes/speaker.cpp) compares with `lease.given`, which is empty until the bridge has announced the route itself.

## Fix

A listed route that equals the ban's counts as the ban's before that has been announced too. Well-known communities are now compared as well, or more of the operator's routes would have passed for bans.

## Test

`OnlyAnOperatorsRouteThatEqualsTheBansCountsAsIts` in tests/unit/act/speaker_test.cpp.

## Cost

The unban withdraws such a route, as the manual says.
