# 4103. A backup says that it is current, and lacks all that was saved since a disk hung

Status: open

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/backup_vouched_for_by_hung_disk.py`.
Its kind is "loss", and it needs several faults (one hung disk and one cut).

## How it showed

Hang witness 1's disk, and cut witness 0 from witness 2. Save a publish. Take a backup 3 s later, and restore it.

The backup states a time 3 s after the publish, so (1500, 1). It has (0, 0). It showed in 2 of 2 runs.

## Cause

`holder_in` in `runtime/api/holding.cpp` dates a witness's totals by `covered_at`. `WitnessMachine::trim` moves that on whenever it covers any one other disk's vector, even a frozen one. But `saved_part` in `ledger/image.cpp` copies only what is released, and so leaves out what is saved on this disk and the third.
