# 505. `top` gave zero traffic as fresh

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

After a restart, or with the aggregators dead, `/v1/top` answered 0 pps.

## Cause

A missing survey read as an empty one.

## Fix

`/v1/top` answers 503 until it has a survey of the last three seconds, and the command then asks the next replica.

## Test

`test_top_refuses_while_it_has_no_rates` in tests/cluster/test_top.py. The script that first showed it passes.

## Cost

`/v1/top` is unavailable for about a second after a start.
