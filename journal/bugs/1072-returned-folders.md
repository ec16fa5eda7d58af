# 1072. Witnesses that wait for their folders miss their return, and then overwrite them

Status: fixed

## Found by

An outside check of saving on 0.5.0, run by a model.

## How it showed

The disks were mounted after the witnesses had started. They went on waiting, and after `accept-loss` they replaced the intact checkpoints.

## Cause

A folder is read once, and a witness that waits has no file to watch.

## Fix

Until it has written a checkpoint, a witness watches for one that it did not read. It then exits, says why, and writes nothing more. The advice during the wait says to restart the witnesses.

## Test

`ACheckpointThatAppearsBeforeTheFirstIsWrittenEndsTheRunAndIsKept` in `tests/unit/runtime/file_disk_test.cpp`.

## Cost

None.
