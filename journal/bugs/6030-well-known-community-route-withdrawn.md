# 6030. An unban withdraws an operator's route that differs from the ban's by a well-known community

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** No unban removes a route of yours, unless it has the ban's own next hop, origin and communities.
- **Steps:** Ban a host. Add a static route for it to ExaBGP, with the same next hop and origin, and with NO_EXPORT in place of 65535:666. Unban it ten seconds later. The control has the community 65001:1.
- **Expected and got:** Expected the operator's route to stay. The router had it before the unban, and no route after. It showed in 2 of 2 runs, and passed with the trigger left out.

## Cause

`marks_in` (bans/exabgp.cpp) leaves out every community that begins with 65535, and those that ExaBGP lists by name. So the two routes have the same effect. This was read in the code.

## Test

`tests/open/cases/connectors/well_known_community_route_withdrawn.py`

## Fix

Well-known communities are compared too, by the names under which ExaBGP lists them.

## Test

`AnOperatorsBlackholeWithOtherAttributesIsNoBan` in tests/unit/act/speaker_test.cpp.

## Cost

None.
