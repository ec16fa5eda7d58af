# 99. An unbanned host in a busy prefix is never banned again

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

In a /24 whose ordinary traffic kept its alert on, a second flood on an unbanned victim got no ban.

## Cause

An unban held for as long as the prefix's alert.

## Fix

It holds for the address's own flood, which is over after 2 s under the limit. See [rules-for-parts](../rules-for-parts.md).

## Test

- `test_a_victim_in_a_busy_prefix_is_named_and_banned_again_after_an_unban` in `tests/cluster/test_orders.py`
- `Inquiry.AVictimInABusyPrefixIsNamedAndALaterFloodIsANewOne` in `tests/unit/service/inquiry_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

None was recorded.
