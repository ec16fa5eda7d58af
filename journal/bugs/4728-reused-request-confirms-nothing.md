# 4728. A new ban under a ticket's text gets 200 and `"banned": true`, and nothing is banned

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/reused_request_confirms_nothing.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Ban an address for 1 s with `"request": "ticket 4471"`. When that has run out, ban it for an hour under the same text.

Expected the ban, or the 409 that comes while the first still stands. The answer was 200 with the warning "it has been lifted since", and there was no route. It showed in 2 of 2 runs.

## Cause

Read in the code. `digest_of` (bans/orders.cpp) leaves out the time and the response. `Coordinator::repeat` compares those only while the first order is on the board.

## Fix

Each remembered request has a digest of its time and response, so other terms get 409 after the first order has gone too.

## Test

`NamedOrders.AnotherTimeUnderTheTextOfABanThatHasRunOutIsRefused` in tests/unit/act/named_orders_test.cpp.

## Cost

The orders have a new version. Requests from before the upgrade have no digest, and are compared only while their orders stand.
