# 6087. After an upgrade, a retried diversion is said to be lifted while it stands

Status: fixed

## Found by

The outside check of the fixes to bans and orders, run by a model.

## How it showed

Its kind is "wrong". The promise: A retry ends as the first attempt did, and the same request with another time gets 409.

With 0.9.0, divert a host for an hour with a `request`. Upgrade. Repeat the call. Then repeat it with a day.

Expected the first answer, and then 409. Both got 200 with no `announced`, and the warning "it has been lifted since". The diversion was still in force.

It showed in 2 of 2 runs, and the control passed. Release 0.9.0 passes. The change that files orders under the typed prefix (a45fc3df) caused it.

## Cause

Read in the code. `Coordinator::repeat` and `shortfall` look for the order under the typed prefix, but 0.9.0 filed it under its route.

## Test

`tests/open/cases/orders/retry_after_upgrade_says_lifted.py`. It needs the program of 0.9.0 in `TALLYCAST_OLD`.

## Fix

A retry finds its orders by their request, wherever they are filed.

## Test

`NamedOrders.ADiversionOfRelease090CanBeRetriedAndReplaced` in tests/unit/act/named_orders_test.cpp.

## Cost

None.
