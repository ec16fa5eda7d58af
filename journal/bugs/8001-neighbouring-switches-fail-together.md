# 8001. Floods are missed when two neighbouring switches fail together

Status: open

## Found by

An outside check of 0.9.2, run by a model.

## How it showed

With four switches, 0 and 1 were killed together. Of about 240 floods, 11 to 20 were missed in the next 200 ms, in every round. The weakness was reported. Killing switches 0 and 2 missed none.

## Cause

Replica r signals through switches r and r + 1, and looks further only after 150 ms. Signals are repeated for only three ticks.

## Fix

None yet. A replica should choose its two switches in different sites, and nodes do not yet know their sites.

## Test

The project has none.
