# 702. A documented retry undoes a later order

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

A call that was repeated with the same `request` took effect again, after an operator's opposite order.

## Cause

That of [701](701-paused-replica-replays-order.md).

## Fix

That of 701. A repeat answers as the first attempt did, and its `warning` says if a later order has overruled it.

## Test

`test_a_retry_undoes_no_later_order` in `tests/cluster/test_orders.py`, and `ATextThatHasServedBothWaysIsRefused` in `tests/unit/act/orders_test.cpp`.
The finder's script now passes.

## Cost

A ban, an unban and a second ban of one prefix under one text cannot be told from a late retry, so the third gets 409.
`test_one_request_text_may_serve_any_orders` expected it to be carried out, and now expects the refusal.
