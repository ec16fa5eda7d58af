# 758. Several ExaBGPs on one pipe each lack routes

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

Four ExaBGPs read one pipe, and each had some of the routes, in silence.

## Cause

A pipe gives each command to one reader.

## Fix

A bridge locks the pipe. A second one waits for the lock, and `status` says that its routers get no routes and what to do.

## Test

`test_a_second_bridge_and_a_log_that_cannot_be_made_are_named` in `tests/cluster/test_orders.py`. The finder's script now passes.

## Cost

The routers of a second ExaBGP get no routes, where they got some.
