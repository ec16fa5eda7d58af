# 1232. A large dated publish took on the times of the calls beside it

Status: fixed

## Found by

The outside check of the newest fixes, run by a model. It came with the fix of [510](510-retry-flagged-as-flood.md).

## How it showed

A call with 9,001 prefixes, whose traffic had ended 3 s before, raised an alert when a present call shared its tick.

## Cause

Beyond 8,192 entries in a tick, counts wait in a table that dates them evenly over the times of all its calls.

## Fix

Counts that are too old for any rate no longer enter the table, and the replica signals that it has left some out.
Younger calls were left, and became [1272](1272-dated-calls-lose-times.md).

## Test

`test_a_large_old_backlog_takes_no_date_from_the_calls_beside_it`, which fails without the fix. The finder's script passes.

## Cost

None was measured.
