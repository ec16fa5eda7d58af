# 204. Witnesses swap snapshots for ever over a hole that nobody can fill

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

After a restore or `accept-loss`, with over 32,768 updates missing, each witness installed snapshots and wrote checkpoints without end, and nothing was saved.

## Cause

Every installed snapshot restarted the two seconds after which a hole is given up, and demanded a checkpoint, even if it brought nothing.

## Fix

A snapshot with no new update is discarded, and the next is put off. One that is installed gives more time only to the streams that it advanced. What a running replica holds is still kept, because the wait after two lost disks wants it again until the loss is accepted.

## Test

`WitnessesGiveUpALargeHoleThatNoSnapshotFillsAndSaveMeanwhile` in `tests/sim/progress_test.cpp`. The finder's three scripts pass.

## Cost

None.
