# 1012. Removing a running witness's folder makes it exit

Status: fixed

## Found by

An outside check of saving on 0.5.0, run by a model.

## How it showed

About half of the time, `rm -r` ended the witness. When it ended all three, their memory had been the last copy.

## Cause

The witness began to write its files again while the removal was still under way. The next step failed, and with no file left to miss, that counted as a failed disk.

## Fix

A step that fails because a file or the folder does not exist always counts as lost files.

## Test

`AFolderThatIsRemovedBeforeItHasAFileIsLostAndNoFailure` in `tests/unit/runtime/file_disk_test.cpp`. The finder's script saw no exit in 45 removals.

## Cost

None.
