# 14402. An apply during an owner's clean stop loses seven seconds of its routers

Status: fixed

## Found by

[An outside check](../runs/outside-check-0.13.0.md), run by a model: `site_routers.py --seed 144006`.

## How it showed

An owner with a standby got SIGTERM, and 0.2 s later an `apply` declared another router. No node failed. The standby took the router by force, and 694 of 2,479 packets, or 7 s, were in no total. It reported 1,130 as left out, and the owner exited with 0.
Without the `apply`, nothing was lost.

## Cause

A replica takes no revision once it has begun to stop. The standby writes the table of owners under the new revision, and `Ownership::step` plans nothing under an older one. So the owner never passes on its cut.

## Fix

A replica follows revisions until it has passed its routers on, and waits until the table shows its cut. It logs a line if it must stop without that.

## Test

`test_an_apply_while_the_owner_is_stopping_loses_nothing` in tests/cluster/test_owners.py failed before.
