# 8211. A read of a million keys at a taker of updates is never fresh

Status: fixed

## Found by

A model that used the library as a newcomer would.

## How it showed

None of 53 such reads was fresh, and the manual did not say that this would be so.

## Cause

A read is of one instant, so merging stops while it lasts, and its age is that at its return. A read that takes over 20 ms is therefore rightly stale. See [the design](../calls-in-order.md#a-read-of-two-million-keys).

## Fix

The answers were true, so only the manual changed. docs/library.md now says so, and names the two remedies. No way of reading helps: totals of one instant that take longer than the bound to copy are too old when they are handed over.

## Test

`ALongReadIsOfOneInstantHasTheAgeOfItsReturnAndLetsTicksPass` in tests/unit/library/tick_test.cpp.
