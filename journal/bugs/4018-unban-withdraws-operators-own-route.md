# 4018. An unban withdraws the operator's own route

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

An unban withdraws the operator's own route. The manual of 0.9.0 excused this by the assumption that begins "Bans have an ExaBGP to themselves".

## Cause

ExaBGP keeps one route for each prefix and neighbour, with no owner. Since bug 4758, the bridge took every route that equals a ban's for its own.

## Fix

Bans have [an ExaBGP of their own](../own-exabgp.md). One with any other source of routes is refused, and so gets no withdrawal.

An earlier fix noted the equal routes from before a ban. It could not see one that came during the ban, since ExaBGP 4.2 drops a command that changes nothing.

## Test

`test_an_equal_route_from_another_source_outlasts_an_unban` in tests/cluster/test_routers.py, with ExaBGP, FRR and GoBGP.
