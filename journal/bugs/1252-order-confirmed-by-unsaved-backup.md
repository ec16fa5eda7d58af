# 1252. An order was confirmed by an unsaved write to the backup

Status: fixed

## Found by

The outside check of upgrades, run by a model.

## How it showed

A lone actor answered 200 to the first order after all witnesses had died. When it then lost its folder, the ban was gone, or the lifted one was back.

## Cause

The actor read its write back from its replica's totals, which have an update once it is stamped.

## Fix

A copy of the backup confirms nothing while the actor's own write has no outcome. By the code, a copy can still show the unsaved write of another actor, or of this one's previous run. The second was
tried with one witness running, and did not show: the restarted actor took no orders. The first has not been tried.

## Test

`test_an_order_is_not_confirmed_by_an_unsaved_write_to_the_backup`, which gets 200 without the fix. The finder's script passes for a ban and for an unban.

## Cost

An order that rests on the backup waits for the witnesses' receipts. The time was not measured.

## Ended in 0.7.0

Only the register confirms an order: [orders-in-the-register.md](../orders-in-the-register.md). The test is `test_only_the_witnesses_confirm_an_order`.
