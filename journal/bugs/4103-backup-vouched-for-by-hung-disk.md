# 4103. A backup says that it is current, and lacks all that was saved since a disk hung

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/backup_vouched_for_by_hung_disk.py`.
Its kind is "loss", and it needs several faults (one hung disk and one cut).

## How it showed

Hang witness 1's disk, and cut witness 0 from witness 2. Save a publish. Take a backup 3 s later, and restore it.

The backup states a time 3 s after the publish, so (1500, 1). It has (0, 0). It showed in 2 of 2 runs.

## Cause

`holder_in` in `runtime/api/holding.cpp` dates a witness's totals by `covered_at`. `WitnessMachine::trim` moves that on whenever it covers any one other disk's vector, even a frozen one. But `saved_part` in `ledger/image.cpp` copies only what is released, and so leaves out what is saved on this disk and the third.

## Fix

A witness gives a backup all that it has summed, and dates it by `Proof::proven`, as a fresh read is dated. That proof needs the vectors of two disks, and stands still while the witness holds an update that it cannot show to be saved. The command takes the witness with the latest proof. `covered_at` is gone.

## Test

`test_a_hung_disk_vouches_for_no_backup` in tests/cluster/test_hosted_restores.py.

## Cost

None. The command no longer waits out a fixed second.
