# 1301. One lost update just after a snapshot's capture costs a second snapshot

Status: fixed

## Found by

A scripted test of the simulator, when another change shifted its draws.

## How it showed

In 6 of 100 seeds, a node that had pulled a slow snapshot lacked the one update after it, which had left every ring by then.

## Cause

Until the image's vector has come, a node takes its whole first hole to be covered. The vector can come last, and the hole's last updates can be younger than the image.

## Fix

It also asks for the last four updates of that hole. None of the 100 seeds fails.

## Test

`ASnapshotThatTakesSecondsIsEnoughThoughTheStreamGoesOnAndLosesUpdates` in `tests/sim/recovery_test.cpp`.

## Cost

Up to four repairs for each stream that the image would have brought.
