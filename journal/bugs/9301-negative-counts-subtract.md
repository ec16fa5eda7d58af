# 9301. A negative count subtracts

Status: fixed

## Found by

A model that used the library as a newcomer would.

## How it showed

Publishing `uint64_t(-400)` lowered a total by 400. Counters only grow, by the manual, and a stale total is a lower bound only if they do.

## Cause

Totals wrap at 2^64, and no interface looked at the size of a count.

## Fix

A count of 2^63 or more is an error in `publish`, in C and over HTTP, and an adder returns false for it. No traffic is that large, so it can only be a negative number. Totals still wrap. A rebuild adds such a total as three entries.

## Test

`NegativeCountsAreRefusedAndSubtractNothing` in tests/unit/library/whole_publishes_test.cpp, and the malformed publishes of tests/cluster/test_http.py.
