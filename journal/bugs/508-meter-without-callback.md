# 508. A meter with default options aborts the program

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

The first list threw `std::bad_function_call` on the library's thread.

## Cause

The empty callback was called unchecked.

## Fix

A meter with no callback makes no calls. `listen` and `before_tick` throw `Error` for an empty function.

## Test

`AMeterNeedsNoCallback` in `tests/unit/library/lifetimes_test.cpp`.

## Cost

None.
