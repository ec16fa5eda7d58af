# 105. After a restart, dead publishers pass for live

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A young cluster restarted without four of its five replicas. For 290 ms answers were fresh and named nobody.

## Cause

The first update that a node got of a stream always seemed new, however old it was.

## Fix

An update's stamp caps its date, so updates from before a restart are no sign of life. See [missing-publishers](../missing-publishers.md).

## Test

- `FreshnessRules.UpdatesFromBeforeARestartAreNoSignOfLife` in `tests/sim/freshness_rules_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed: all 441 answers named the four.

## Cost

None was recorded.
