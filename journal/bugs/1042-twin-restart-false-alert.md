# 1042. With sFlow at two replicas, each start of the lower one raises a false alert

Status: open

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

At 0.7 of the limit, 6 of 6 restarts alerted. Nobody was banned.

## Cause

The starting replica dates its samples at once, and the other stands back only after both have called an actor.

## Fix

None yet. Send each router's samples to one replica, as `status` advises.

## Test

Its script in tests/open.

## Tried

Only on paper. Leaving a new exporter undated until an actor has answered would hide every flood for a second after each start, in all clusters.
