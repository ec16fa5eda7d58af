# 14401. A ban ends during its flood if its router's new owner dies just after a move

Status: open

## Found by

[An outside check](../runs/outside-check-0.13.0.md), run by a model.

## How it showed

A banned flood went on at 100 times the limit. Its router was moved, and the new owner was killed as soon as it had the router. The ban stayed confirmed, and ended after its linger of 7 s, in three runs of three.
With the kill 0.5, 2 or 5 s later, the ban stayed, unconfirmed. So did it when the new owner was cut from the switches, and when a standby and its owner restarted between two templates.

## Cause

A lease names the replicas that carried its flood, and learns of another only by a proof through it. Until then the old owner is heard without the flood, so the linger runs.
The gap lasts until the flood's first proof at the new owner. By the code, that is up to a timeout under flow records. Only a router that exports ten times a second was tried.

## Fix

None yet. An old owner could count as unheard until its heir has been heard for the router's timeout, or a lease could take in the heir of each of its ingresses.

## Test

`tests/open/cases/routers/ban_lapses_at_a_move.py` shows it.
