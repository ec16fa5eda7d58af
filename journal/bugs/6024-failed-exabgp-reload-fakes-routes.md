# 6024. After a failed reload of ExaBGP, bans are listed as blackholed with no route, and lifted blackholes stay

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** Within 20 s of any failure or reconfiguration, the routers have the routes that `bans` lists, or `status` says why not.
- **Steps:** Ban and unban an IPv6 host. Take `ipv6 unicast` out of ExaBGP's file, and reload it twice. Then unban one IPv4 host, and ban another.
- **Expected and got:** Expected the new route alone, or a report. After 22 s the router had only the lifted route. The list said `blackholed` for the new ban, and `status` said nothing of routes. Between the two reloads, it did report that ExaBGP was down. It showed in 2 of 2 runs, and passed with the trigger left out.

## Cause

ExaBGP 4.2 fails in that reload, and forgets its configured neighbors. Their sessions stay up, and it answers `done` to commands that change nothing. `Speaker::compare_with_list` and `check_withdrawals` (routes/speaker.cpp) count a wrong list as a miss only for neighbors with route refresh. For others, the route is sent again every 2 s and stays accepted, and a withdrawal is never checked. This was read in the code.

## Test

`tests/open/cases/connectors/failed_exabgp_reload_fakes_routes.py`

## Fix

Announcements and withdrawals are checked against the list for every neighbour that has a session and has ever had a listed route. A route that is missing twice is no longer accepted, and `status` advises a restart.

## Test

`CommandsThatAreAcknowledgedAndNotCarriedOutAreReported` in tests/unit/act/speaker_test.cpp.

## Cost

The bridge asks for one more list after the last withdrawal.
