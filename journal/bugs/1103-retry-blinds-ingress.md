# 1103. After refused publishes, the next accepted ones blind the whole ingress

Status: partly fixed

## Found by

An outside check of the library, run by a model.

## How it showed

Two seconds after an outage of saving, a client published again. Floods in that replica's capture that began in the next 100 ms were flagged nowhere, in 3 of 3 outages.

## Cause

A [retry](510-retry-flagged-as-flood.md) is dated over the time since the first refusal. The signal gave that as the spread of the whole tick, and a meter discards a tick whose spread is over 300 ms.

## Fix

The signal gives 40 ms, which a meter reports as a weakness and still counts. The sure rate that is given meanwhile holds for adders' counts, but not for a flood of publishes that is taken for a retry.
A signal that says that counts are missing, with no spread, would mend that.

## Test

`Refusals.ARetryHidesNoFloodThatAnAdderCountsBesideIt` in `tests/unit/library/lifetimes_test.cpp`. What remains is the second of the `KnownIssues` in `tests/unit/runtime/call_dating_test.cpp`.

## Cost

For up to 100 ms after retries begin, the sure rate is too low for floods of publishes, where none was given before.
