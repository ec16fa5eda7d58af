# 20101. A program can still crash if memory runs out inside a meter or its alerts

Status: open

## Found by

The test in tests/unit/shortage/shortage_test.cpp, which fails each allocation in turn.

## How it showed

With one allocation failing, `Replica::observe` of a meter ended in a segmentation fault. So did making a replica, with "free(): invalid pointer".

## Cause

Abseil's hash tables note their new size before they have the memory for it. If that fails, any later use reads past the old memory, and so does the destructor. Apart from that, the thread that keeps a C program's alerts catches no exception.

## Fix

Only in part. The tables on the way of starting, publishing and reading are now the standard library's. Those of meters, alerts, policing, a `Watch`'s marks and a snapshot's frozen totals are on hot paths, and remain. They need a flat table that survives a failed allocation, and nobody has tried one yet.

## Test

tests/open/cases/library/meter_short_of_memory.py shows it.
