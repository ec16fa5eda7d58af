# 14404. An accepted loss does not take if the witnesses' clock is not past the founding

Status: fixed

## Found by

A review of a changed test, by a model. `ThreeFoldersLost.BeginAHistoryThatRefusesTheirOldDisksAndVoidsTheMarks` had failed now and then, and was given a sleep of a second.

## How it showed

Without the sleep it fails in 4 of 14 runs on busy cores. After the accepted loss, a replica that restarts with its mark never becomes ready. Nothing is lost, and no answer is wrong.

## Cause

With three empty folders and no replica running, no node reports the old generation, so the new one is the witness's wall clock. If that is not past the old one, the mark does not count as earlier, and stops the witnesses again.
An operator meets this only on new hosts whose clocks are behind the founding or the last restore. By the code, the witnesses then know the mark's generation, so a second `accept-loss` ends it. That was not run.

## Fix

The new generation is also past the founding, which the cluster file gives. A clock that is behind a later restore still needs a second `accept-loss`.

## Test

That test, which has lost its sleep again.
