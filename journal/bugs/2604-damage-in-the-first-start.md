# 2604. A disk that is damaged during the first start leaves all witnesses waiting

Status: fixed

Release 0.7.0 ends it: see [only commands make histories](../histories-and-marks.md). The rest of this page describes 0.6.1.

## Found by

The simulator: seeds 7100165, 7400939 and 91008260, on various commits.

## How it showed

One witness's folder was damaged before the others had their first checkpoints. No witness became ready, since they waited for `accept-loss`. Nothing had been saved, and no answer is wrong.

## Cause

A damaged folder may have no record left of which witnesses had a checkpoint. `FolderReader::result` then guesses that all had, if it holds any stream, even one with no update. A witness that has yet to write its first checkpoint then counts as a second lost folder.

## Fix

None. The same guess makes the witnesses wait when one folder is damaged and two are really lost, so a narrower one could turn that wait into a silent loss.

## Test

`AFolderThatIsDamagedInTheFirstStartIsMendedThoughItHoldsALife` in `tests/sim/recovery_test.cpp`, which is expected to fail. The test before it differs only in the stream, and passes.

## Cost

None.

## Tried

A guess that counts only streams with updates was built, and the first start then began. It was dropped when a scripted loss of all three folders went on without a saved update.
That script does the same without the change, since the simulator's cluster is not marked `founded`, so the attempt settles nothing.
