# 16206. After a gap in a long window, detection was called full while it missed floods and ended alerts

Status: fixed

## Found by

A model that tested detection on 0.13.0, with real processes.

## How it showed

With a window of 30 s, an ingress was cut for 6 s. A second later detection was full. The alert of a steady flood then ended, and another flood was never flagged.

## Cause

A meter remembered a gap for a second, though it stays in the window.

## Fix

A gap is a dated [doubt](../doubt-is-not-calm.md). No window that holds it proves calm for a flood through that ingress, and the ingress is called silent until the longest window is past it. Cuts stay for a window too, by their mean.

## Test

`AGapStaysInALongWindow` and `ASpellOfCutsStaysInALongWindow`, with the mutants `doubt_is_calm`, `gap_leaves_window` and `cuts_leave_window`. The first script passes.
