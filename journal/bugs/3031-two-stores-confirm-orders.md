# 3031. An unban can be undone with no disk lost

Status: fixed

## Found by

A review of 0.6.1, by a model.

## How it showed

It was read, and not run.

## Cause

Most actors or the backup confirmed an order, and either made a list fresh. Those need not meet.

## Fix

Only the register does both: [orders-in-the-register.md](../orders-in-the-register.md).

## Test

`test_only_the_witnesses_confirm_an_order`, and `tests/unit/act/seeded_orders_test.cpp`.

## Cost

With two witnesses down, an order takes effect and gets 504.
