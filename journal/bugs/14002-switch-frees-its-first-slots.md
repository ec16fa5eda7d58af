# 14002. A switch's thread freed a block of the C library's heap

Status: fixed

## Found by

Repeats of the tests on busy cores, where `Crossings` failed once. It then failed in one of 60 runs.

## Cause

A switch's list of slots was made by the thread that built the switch, with no room to spare. When a topic first needed a register, the real-time thread moved the list and freed the old one. That usually happened before the test began to count. A backtrace at each crossing showed it.

## Fix

The list has its whole size from the start, as the table beside it had.

## Test

`Crossings`, unchanged.
