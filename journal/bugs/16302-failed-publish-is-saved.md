# 16302. A publish gave `TALLYCAST_ERROR`, yet much of it was saved

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

Under a cap on memory, `tallycast_publish_in_parts` with a million entries gave an error and no outcomes, though up to 884,736 entries were saved. Once the program was aborted instead.

## Cause

Memory was taken after counts had been handed over: between the parts, for each waiter, for the copy that enters rates, and for the acknowledgments. A single publish that failed could also use up its call's number, which would have broken an assertion at the next call.

## Fix

All that can fail now comes before the hand-over, and a later part that finds no memory is refused. `tallycast_submit` had the same fault. `tallycast_last_in_rates` now speaks for all parts, and not only the last. [Running out of memory](../running-out-of-memory.md) has the design.

## Test

The three tests of publishes in tests/unit/shortage/shortage_test.cpp.
