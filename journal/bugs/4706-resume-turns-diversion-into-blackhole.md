# 4706. After a restore, the page's Resume button turns a timed diversion into a permanent blackhole of the /24

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/resume_turns_diversion_into_blackhole.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Run `ban 10.0.1.7 --response scrub --for 2h`. Take a backup, lose the folders and restore. Send the call of the Resume button for the suspended ban.

Expected the diversion to 192.0.2.9 with its end. The router got 10.0.1.0/24 with the discard next hop, and `ends` was null. It showed in 2 of 2 runs.

## Cause

Read in the code. `suspendedRow` (node/page/page.js) sends a new ban with the prefix alone. It has no more, since the list leaves the terms out (4731). `Coordinator::ban` then replaces the order (4707). If the fix adds a call that resumes one ban, the script must send that call.

## Fix

The button sends `"suspended": true` with the ordered prefix. That call resumes the one order with all its terms, and makes no new ban. See [orders as given](../orders-as-given.md).

## Test

`NamedOrders.ASuspendedBanIsListedAndResumedWithItsTerms` in tests/unit/act/named_orders_test.cpp. `test_the_page_resumes_a_diversion_as_it_was_ordered` in tests/cluster/test_named_orders.py does it in Chromium.

## Cost

One more form of `/v1/ban`.
