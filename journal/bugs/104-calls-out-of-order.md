# 104. A later publish is applied before an earlier one

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

One thread published 2,000 keys and then one lower key. The later call was applied first in 50 of 50 rounds.

## Cause

A tick was sorted by key and then cut into updates.

## Fix

Calls share an update only if they fit one together. A larger call is whole before the next begins. See [calls-in-order](../calls-in-order.md).

## Test

- `Library.ALaterPublishOfALowerKeyIsAppliedAfterALargeOne` in `tests/unit/library/tick_test.cpp`
- `CallRules.RandomCallsKeepTheirOrderUnderLossAndAnOutage` in `tests/sim/calls_rules_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed, in all 50 rounds.

## Cost

A tick with both calls and adders' counts takes one more frame.
