# 14004. A node that ran out of memory could abort with no word of the cause

Status: fixed

## Found by

CI, where `test_a_node_that_was_down_while_a_variable_outgrew_its_memory_stops_and_says_so` failed. It then failed in five runs of five, and in none of three on 0.12.0.

## How it showed

The node ended with "terminate called after throwing an instance of 'std::bad_alloc'", or with "Resource temporarily unavailable".

## Cause

Only the threads that hold totals reported a lack of memory. But one thread can take nearly all that is left, and another then fails, or cannot be started. The [larger queue of pages](../when-cores-are-taken.md) probably moved the test's node into that range.

## Fix

A node's process names the cause and exits with 1, whichever thread fails. A program that embeds the library keeps its own handler.

That handler at first knew only a failed allocation, as a review of 0.13.0 pointed out. It now also knows the error of a thread that cannot start.

## Test

That test, unchanged, and tests/unit/detector/node/no_memory_test.cpp.
