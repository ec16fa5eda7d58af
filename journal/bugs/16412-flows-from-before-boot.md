# 16412. After a reboot, flows raise no alert for as long as their timeout

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

A replica started 20 s after its host booted, and its router had a timeout of 120 s. A flood of 100 times the limit entered the totals, with no alert and no report.

## Cause

The clock counts from the boot, and `Dating::between` gave no time to an interval that began before zero.

## Fix

Such an interval now keeps its negative start. Only zero itself stands for no time, so a start that falls on it moves back by a quarter of a millisecond. Moving the clock's origin would have been simpler to reason about, but stored bans and the start files of captures hold its times.

## Test

`FlowLimits.AFlowThatBeganBeforeTheHostBootedKeepsItsTime` failed before the fix.
