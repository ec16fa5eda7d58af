# 112. A second order with the same `request` text does nothing

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

With one ticket number for two orders, the second answered 200 and was not carried out.

## Cause

The text was matched against every unban on the board.

## Fix

Release 0.5.0 first carried out every order, whatever its text. That let a repeated order undo a later one, which is bug 702. See [actors-that-disagree](../actors-that-disagree.md).

## Test

- `test_one_request_text_may_serve_any_orders` in `tests/cluster/test_orders.py`
- `Coordinator.OneRequestTextMayServeAnyOrders` in `tests/unit/act/coordinator_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

None was recorded.
