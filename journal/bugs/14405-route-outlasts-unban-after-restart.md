# 14405. A restarted actor's old route outlasts a confirmed unban by up to 15 s

Status: open

## Found by

[An outside check](../runs/outside-check-0.13.0.md), run by a model: `site_routers.py`, with the seeds 144109 and 144110.

## How it showed

An actor was stopped or killed, and was started again. An unban from meanwhile, or from its first half second, was then confirmed. The router kept that actor's blackhole for 8 s more, and in a script for 12.6 s. `status` said nothing of it. Release 0.12.0 does the same.
That is within the 20 s that P11 allows after a failure, but the manual says that an order takes effect at once.

## Cause

`Announcer` withdraws only the routes that this run has announced. The bridge keeps those of the run before until nobody has renewed them for 15 s.

## Fix

None yet. A new run could tell the bridge, once it has caught up, to drop the routes that it has not renewed. Actors that share one bridge would need care.

## Test

`tests/open/cases/route_outlasts_unban.py` shows it.
