# 4017. Unsynchronised clocks misdate traffic

Status: assumption

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Bug 4001, and misdated traffic. The manual of 0.9.0 excused this by the assumption that begins "Where clocks are not synchronised".

## Fix

[Bug 4001](4001-flag-comes-late-through-two-opposite-queues.md) has the part that can be fixed. For a queue that stands from a node's start, [two histories look the same](../opposite-queues.md#the-second-row-has-no-fix), so the assumption stays.

## Test

That of bug 4001.

## Cost

That of bug 4001.

## Checked by another model

The check in bug 4001 covers it. A wrong date follows from the same two worlds, with one queue.
