# 1253. Behind a proxy between nodes, an order that took effect gets 503

Status: open

## Found by

The outside check of upgrades, run by a model.

## How it showed

The actor was killed before it answered, and the proxy gave 502. The ban was in force after its restart. It is what remains of [2401](2401-unanswered-order-called-refused.md).

## Cause

This was read in the code, and not traced. `Client::ask` does not count a call as lost if a stranger answered it.

## Fix

None has been tried yet.

## Test

`open.1253` in `tests/open`, which is expected to fail.
