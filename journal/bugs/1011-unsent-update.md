# 1011. After two lost folders, witnesses wait for an update that is never sent

Status: fixed

## Found by

An outside check of saving on 0.5.0, run by a model.

## How it showed

Nothing saved was missing, and saving did not resume, because one publisher had made more than its window could send.

## Cause

The publisher reported the last update that it had made. It sends that only once earlier ones are saved, and nothing is saved until the witnesses have it.

## Fix

It reports the last that it has sent. No other can be on a disk or in an answer.

## Test

`TwoLostFoldersDoNotWaitForUpdatesThatWereNeverSent` in `tests/unit/library/cluster_past_test.cpp`. The finder's script passes.

## Cost

None.
