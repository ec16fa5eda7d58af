# 2401. An order that a silent actor may have is answered 503

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

With the only actor paused, another replica sent it an unban and then answered 503, though the call lay in the socket of the actor.

## Cause

A call that got no answer was treated like one that could not connect. The commands did the same with a silent replica.

## Fix

Once any attempt may have arrived, the answer is 504 and says that the outcome is not known. The commands say so too, and still try the other replicas.

[Bug 1253](1253-proxy-turns-unknown-into-refused.md) was the same behind a proxy.

## Test

`test_an_order_that_a_silent_node_may_have_is_not_called_refused` in `tests/cluster/test_orders.py`.

## Cost

None.
