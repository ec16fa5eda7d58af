# 251. A folder with one log missing passes for whole

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

An operator freed space by deleting the large log at two witnesses. Fresh answers had 386 of 497 saved packets.

## Cause

Any log beside the checkpoint was enough.

## Fix

Logs are numbered in their first record, and the checkpoint names the first that follows it. A gap is damage, and a damaged folder's next log leaves a gap, so that it stays damaged. The file `last-log` shows the loss of the last one. The message for a full disk says to delete no file.

## Test

`OneLogOfThree` and `StartsThatWereCutShortLeaveAFolderWhole` in `tests/unit/library/cluster_past_test.cpp`. The finder's script passes.

## Cost

Disk version 4 has the number. Each new log costs one more sync.

## Tried

The numbers in the files' names cannot serve, since a segment that is never written leaves a gap in them.
