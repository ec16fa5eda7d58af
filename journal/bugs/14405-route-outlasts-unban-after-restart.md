# 14405. A restarted actor's old route outlasts a confirmed unban by up to 15 s

Status: fixed

## Found by

[An outside check](../runs/outside-check-0.13.0.md), run by a model: `site_routers.py`, with the seeds 144109 and 144110. Another tester, also a model, found it again as bug 16101.

## How it showed

An actor was stopped or killed, and was started again. An unban from meanwhile, or from its first half second, was then confirmed. The router kept that actor's blackhole for 8 s more, and in a script for 12.6 s. `status` said nothing of it. Release 0.12.0 does the same.
That is within the 20 s that P11 allows after a failure, but the manual says that an order takes effect at once.

## Cause

`Announcer` withdraws only the routes that this run has announced. The bridge keeps those of the run before until nobody has renewed them for 15 s.

## Fix

A new run lists the routes that the bridge has, and treats them as its own. So it withdraws those that it does not want as soon as it has caught up, and renews the others. It makes the list before it catches up, and only once. A later list could have a new ban of another actor that shares the pipe.

The list needs no new channel, since each route's receipt is a lock on the pipe. It gives only ids, so the bridge also takes `withdraw id N`. A bridge of an earlier release ignores that line, and withdraws the route after 15 s as before.

A command to drop all routes that nobody renews was weighed and not built. It would have to wait out the 2 s in which another actor on the same pipe renews its own.

## Test

`Announcer.ANewRunWithdrawsTheRoutesThatTheLastOneLeftAndThatAreNoLongerWanted`, and `test_a_restarted_actor_withdraws_the_route_of_a_ban_that_was_lifted_meanwhile` in `tests/cluster/test_actors.py`. In the script of bug 16101, the route is gone at its first look, 2 s after the unban.
