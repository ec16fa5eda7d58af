# 751. An order is confirmed from one disk, and lost with it

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

An actor that was cut off from everything confirmed a ban. Its folder was lost, and so was the ban.

## Cause

Its own disk was enough, and so was another actor's memory.

## Fix

Actors tell each other how far their orders are synced. An order is confirmed once most of them have it on disk, and at least two, or once the backup
has it. An actor that reaches neither most actors nor the backup refuses the order, and the command moves on to another replica.

## Test

`test_an_order_that_only_one_disk_could_have_is_not_confirmed` in `tests/cluster/test_orders.py`. The finder's script now passes.

## Cost

An order waits for a second actor's sync. With most actors dead and nothing being saved, no order can be given. The only actor gives 504 while nothing
is saved, although the order is in force.
