# 1451. An adder's later add is published before its earlier ones

Status: fixed

## Found by

The outside check of histories, run by a model.

## How it showed

On an overloaded machine, a key's total held one add and lacked some that had been made before it. All arrived in the end. That breaks P2.

## Cause

An adder has a queue, and a table for what overflows. A collection took the queue as it stood at the start, and then the table. Whatever was queued meanwhile
was left behind later adds that had overflowed. Within the table, a key's small and large adds lay in two cells, which were not read at one instant.
The record was not traced to either of these, but both give its symptom.

## Fix

A collection that takes anything from the table takes the queue again. Once a key has outgrown its small cell, all its adds go to the large one, which can now be read while it is being written.

## Test

`WhatIsQueuedDuringACollectionIsNotOvertakenByWhatOverflows` and `EachCollectionEndsWithAKeysFirstAddsWhateverTheirSize` in `tests/unit/runtime/adder_test.cpp`.

## Cost

A large cell takes 56 bytes instead of 40. Only keys that overflow with large counts have one.
