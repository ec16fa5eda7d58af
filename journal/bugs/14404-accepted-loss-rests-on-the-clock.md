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

The new generation is also past the founding, which the cluster file gives. That left a clock that is behind a later restore. So the command now sends its own clock and the generation of its folder's revision, and the new one is past those too.

A restore is dated a second ahead. If the workstation's clock is behind that as well, and no node with a mark runs, a second `accept-loss` is still needed. The witnesses then meet a mark of a later generation than their own.
That is just what they would meet if their folders had missed a real later history, in which case they must stop.

## Test

That test, which has lost its sleep again, and `test_an_accepted_loss_follows_a_restore_though_the_new_hosts_clocks_are_behind`.
