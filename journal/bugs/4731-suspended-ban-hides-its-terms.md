# 4731. A suspended ban is shown as made by "an operator" and lasting until unbanned, whatever it was

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/suspended_ban_hides_its_terms.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Run `ban 10.0.1.0/24 --response scrub --for 2h --reason "ticket 4471"`. Retire the prefix. Read `/v1/bans`.

Expected `by`, `reason`, `ends` and `response`. The entry had only `prefix`, `started` and `cause`. It showed in 2 of 2 runs.

## Cause

Read in the code. `SuspendedBan` (bans/ban.hpp) has no such fields, and `suspendedRow` (node/page/page.js) fills in fixed texts.

## Fix

A suspended ban is listed with the same terms as one in force, and the page and the command show them.

## Test

`NamedOrders.ASuspendedBanIsListedAndResumedWithItsTerms` in tests/unit/act/named_orders_test.cpp. `test_the_page_resumes_a_diversion_as_it_was_ordered` in tests/cluster/test_named_orders.py does it in Chromium.

## Cost

None.
