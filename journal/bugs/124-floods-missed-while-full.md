# 124. Floods were missed on starved hosts while the state was `full` (also 135)

Status: open

## Found by

The outside checks of detection, run by a model.

## How it showed

The last outside checks of 0.4.0 and of the first 0.5.0 missed floods after waits for a core of over 100 ms.

## Cause

Untraced. One cause is that a weakness shows for only a second, so a slow scrape can miss it.

## Fix

Three other ways to miss a flood with `full` are fixed: [402](402-restart-of-aggregators-hides-flood.md), [756](756-lossy-ingress-ends-live-alert.md) and [1040](1040-quick-ingress-restart-hides-flood.md). These runs have not been repeated on a quiet machine.

## Test

None yet.
